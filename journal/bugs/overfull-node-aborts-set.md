# An overfull node let live workers' leases lapse

**Found by** an independent test that followed other tests' leads, as `loose/overfull-node-aborts-set`.

**How it showed.** Another run filled the nodes past their reserve. A set with `max_attempts=1` was then aborted, because its live workers had "died or gone silent".

**Cause.** A set's `renew` and `release` needed room like any change, and a lapse counts as a failed attempt.

**Fix.** From version 6 both pass as the calls that free room do. Neither adds a lease.

**Tests.** `StagingTest.anOverfullNodeRenewsAndReleasesALeaseOnTasks`.
