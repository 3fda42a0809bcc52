# A Redis client that had gone kept its deployed wait

**Found by** the independent test of the clients.

**How it showed.** A client waited in a deployed `draw(10)`, and was cut off, or closed with a `SET` of 1 MB behind the wait. Of 100 that
were paid in 12 s later, 90 were left.

**Cause.** The port withdrew every call that needs its client, but looked for the client only during a take: by reading on to the end of
its input, by keen keep-alives, and by giving up when it could not read on.

**Fix.** All four ask `CallTarget.needsItsClient`. Most deployed calls do not wait, so the port reads on behind one only once a check has
found it unanswered, which takes up to half a second. Giving up affects only that call, since one that need not wait leaves its connection open.

**Cost.** As the manual says, a live client's deployed wait now gets `WITHDRAWN` if the node has no room for what is behind it.

**Tests.** `RedisConnectionTest.theEndOfInputIsSeenBehindADeployedWaitAndALongCommand` and `theKernelLooksAsSoonForTheClientOfADeployedWait`.
