# A release waited for a silent client until its lease had expired

**Found by** the independent test of the clients' fixes.

**How it showed.** A blocking Python client polled `take` and `acquire` with a deadline, and did other work between tries. Another client's
`put` took 5.2 s. A `release` that was made 4.2 s into a lease of 8 s gave `False`, so its holder thought that it had lost the lock.

**Cause.** A blocking client sends nothing between calls, so its given-up wait is in doubt after three seconds. Since
known-dead-taker-loses-item, the calls that could serve such a wait are put off until it comes again or lapses.

**Fix.** If a lease of the semaphore could expire meanwhile, the primary lapses the waits of silent clients just ahead of the call.
Waits that are in doubt only because of a failover or a broken link still get until they have missed a renewal.

**Cost.** A waiter that is silent for three seconds loses its place at a semaphore with short leases.

**Tests.** `VanishedTakerStoriesTest.aSilentWaiterHoldsUpNoReleaseUntilItsLeaseHasExpired`.

**What is left.** A `put`, or the `release` of a longer lease, still waits for up to about six seconds, as the manual says. The cluster cannot
tell such a client from a frozen one. A wait limit leaves no wait behind, so it suits polling better. A lease with only a few seconds left
can still expire while its `release` waits after a node's failure. `test_given_up_waits.py` has the expected failure for the `put`.
