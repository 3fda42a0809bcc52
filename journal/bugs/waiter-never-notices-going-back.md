# A waiter never noticed that its group had gone back

**Found by** the independent test of the core (`groups/waiter-never-notices-going-back`).

**How it showed.** Clients that had seen a latch open waited at it for ever, and the namespace stayed open.

**Cause.** Only results named an era.

**Fix.** A relay sends each wait again every few seconds, and to each new primary. It now also reads the group's era then, once for all its waiters, and tells those that have not heard of it (`EraChecks`).
The clients needed no change. An era on every parked call would have cost each party of a barrier one more reply.

**Cost.** While calls wait, each relay makes small reads of their groups, never more than it resends waits.

**Tests.** `EraStoriesTest.aClientWhoseNextCallWaitsIsAWitness` and `soIsANodeWhoseRedisClientWaits`.
