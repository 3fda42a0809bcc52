# A Python client between two tries held up others' puts and releases

**Found by** the independent test of the clients' fixes.

**How it showed.** A blocking Python client polled `take` and `acquire` with a deadline, and did other work between tries. Another client's
`put` took 5.2 s. A `release` that was made 4.2 s into a lease of 8 s gave `False`, so its holder thought that it had lost the lock.

**Cause.** A blocking client sends nothing between calls, so its given-up wait is in doubt after three seconds. Since
known-dead-taker-loses-item, the calls that could serve such a wait are put off until it comes again or lapses.

**The first fix.** If a lease of the semaphore could expire meanwhile, the primary lapses the waits of silent clients just ahead of the call.
Waits that are in doubt only because of a failover or a broken link still get until they have missed a renewal.

**Cost.** A waiter that is silent for three seconds loses its place at a semaphore with short leases.

**Tests.** `VanishedTakerStoriesTest.aSilentWaiterHoldsUpNoReleaseUntilItsLeaseHasExpired`.

**The second fix.** That left a `put`, or the `release` of a longer lease, waiting for up to six seconds. The cluster cannot tell such a client
from a frozen one, so the client must speak. When a blocking client gives up an unnamed `take` or `acquire`, it starts a thread (`StandIn`) that
takes a turn ten times a second while no caller does. So the client pings, reads replies and changes nodes as a waiting one would. The thread ends
when no such wait is left, or the client is closed or [has been idle](dropped-client-swallows-item.md).

**What else was considered.** Withdrawing the wait at the deadline needs no thread, but the manual says that it still counts. A thread that only
wrote pings would not follow the wait to another node.

**Its cost.** Such a client has a second thread for that time.

**Its tests.** `test_a_taker_between_two_tries_holds_up_no_put`, and `test_a_client_that_is_dropped_does_not_keep_its_given_up_take`.

**What is left.** A program that keeps the interpreter's lock for three seconds, or lets no green thread run, is frozen as far as the cluster can
tell. A lease with only a few seconds left can still expire while its `release` waits after a node's failure.
