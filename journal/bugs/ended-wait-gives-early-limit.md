# A repeated wait got `WAIT_LIMIT` long before its limit

**Found by** the independent test of the clients.

**How it showed.** While the nodes were paused, an idle Python client ended a given-up deployed wait, repeated it, gave up again, and repeated it with
a limit of 20 s. It got `WAIT_LIMIT` after 0.3 s. The race is rare on a cluster. Scripted nodes show it every time, and in Java too.

**Cause.** A client took any `WAIT_LIMIT` for a copy that [extends a wait](resumed-wait-lapses-at-old-limit.md) as its request's own. But a copy that ends the
wait can arrive after the one that extends it, and the middle try made the client forget that it had sent one. A deployed wait whose limit
has passed also stays in its object until it has been tried, so an extending copy can join it there.

**Fix.** The client remembers that a wait was once resumed after its limit or its ending. For such a wait, and for any resumed deployed one, it compares the
time with the request's limit, and makes the wait afresh if the answer is early.

**What else was considered.** Comparing the time for every resumed wait is simpler. But a group whose clock ran a little fast would then have
ordinary waits made a second time, for their last moments.

**Cost.** That can now happen to those two kinds of wait.

**Tests.** In both clients, the traces "a deployed wait that an earlier limit ends after it was extended is made afresh" and "a copy that ended an
earlier try does not end the try after next".
