# Live holders lost their leases while disks stalled

**Found by** the independent test of the clients, in its case `clients/stalled-disks-expire-live-leases`.

**How it showed.** Two or three of a group's disks stalled for over ten seconds. Connected holders then lost their permits and items to others.

**Cause.** The primary's clock ran on while it could commit nothing. The renewals gathered for one entry, whose time expired the leases before its
calls were applied.

**Fix.** Once a primary has awaited a commit for a second, the time until the next commit never reaches the group's clock, just as a failover's does
not. Only what a primary proposes has changed, and not what an entry does. Applying renewals before expiries would miss those in the next entry, and a
cap on each entry's time would slow idle groups' timers.

**Cost.** While a group's commits take over a second each, its wait limits, times to live and dead holders' leases last longer.

**Tests.** `LeaseStoriesTest.aLiveHolderKeepsItsLeaseWhileDisksStallAndADeadOneThenLosesIt`.
