# A worker's second connection had only the last third of its lease

**Found by** the simulator, in seed 3270001014 at 1ed6fefe.

**How it showed.** A set that allowed one attempt was aborted for a worker that had "died or went silent", 40 s after the faults had stopped.

**Cause.** The seed has disks of 18 ms, queues of 634 bytes and clocks up to a fifth fast, so small calls took 0.1 to 1.7 s. The worker had a lease of 1.5 s.
Its own connection had just taken 1.7 s for a renewal, but the Java client trusted it with the next one alone. It turned to its second connection a beat later, when 0.4 s were left, and that was too little.

**Fix.** After a renewal that took a whole lease, the next goes on both connections at once. There is still at most one renewal on each, and the second connection keeps its pace of once a second for short leases,
so a [slow log](late-renewals-fill-a-slow-log.md) gets no more than before at its worst.

**Limits.** The change moves the seed's timing, so that it now passes shows little. A lease still lapses if both connections take two thirds of it. Python's client was not changed: after a late renewal it changes connections, and stays on the new one.

**Still open.** Seed 3295001687 at 4cf3e961 fails in the same way. It has one group, disks of 17 ms and queues of 564 bytes, and other workers' renewals there took over 1.4 s on both connections. The worker renewed on time, on each of its two,
and neither call was applied before its lease of 1.5 s lapsed. So one connection more is no cure, and renewals probably need room of their own in a relay. The seed's check is unchanged.

**Test.** `TasksTest.theRenewalAfterALateOneGoesOnBothConnectionsAtOnce`.
