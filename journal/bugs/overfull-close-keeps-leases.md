# An overfull node released no lease

**Found by** the independent test of the latest fixes to small heaps. 0.3.0 kept the lease too.

**How it showed.** On a node at 1.46 times its limit, a client closed with 200 leases and 150 items to give back. None of those calls was answered, `close` said so, and the permits stayed held.

**Cause.** A `release` did not count as a call that frees room. Also, such a node [puts off calls that are far above their floor](freeing-records-exhaust-full-node.md),
and the relay sent them again with the floor that they first carried. So of any burst, only the first 128 calls were ever answered.

**Fix.** In entries of version 4, a `release` that ends a lease is never refused or put off. Its record takes the lease's place and no `acquire` is let in, so a burst is bounded.
Any other `release` on an existing semaphore is treated as a `poll` is. A call that is put off for its floor now goes back to its client, which sends it with the current one.
The Redis port's calls still stay with the relay. Its pipelines of 3,000 deletes or increments were all answered on such a node.

The same run now returns all 200 permits, `close` ends within 0.1 s, and the node still stops at 152 MiB.

**What stays.** The 150 `put`s add data, so they get `FULL`, and `close` throws with those items, as the manual says. A group cannot tell them from other `put`s.
Combined merges needed [a fix of their own](overfull-combined-merges-unanswered.md).

**Cost.** Calls that are put off make a trip to their client and back, up to four times a second once its pauses have grown.

**Tests.** `ChosenNumbersTest.nodesThatArePastTheirReserveServeARelease`, `OverfullNodesTest` and `RoomTest.onlyAReleaseThatEndsALeaseIsRecordedWithoutBoundAndNotInOldEntries`.
