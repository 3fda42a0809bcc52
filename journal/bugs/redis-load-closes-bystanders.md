# A few Redis writers made a node close other clients, and small commands behind waits kept a long one out

**Found by** the independent test of the nodes' newest fixes. No release had either.

**How it showed.** On a heap of 256 MiB, eight writers of 1 MB got 20 takers withdrawn and 10 open transactions closed. And 200 clients with 240 KB behind a take and a wait kept out the `SET` that would have ended the wait.

**Cause.** A connection that only awaited its turn to pass the bound on input counted as lacking memory, so every stalled one had to give way. One that lacked room among the commands never asked for the turn.

**Fix.** Awaiting the turn presses only the connection that has it. A transaction that holds little gives the turn up between its commands. A connection that lacks room asks for the turn too.

At first such a transaction gave up each turn before it had read its `EXEC`, and hung. The independent test of the latest fixes found that. Between two commands, a connection now always reads on.

**Cost.** One more long word can pass the bound on commands. Open transactions were held only to the port's whole memory, which [could kill a node](open-transactions-kill-node.md).

**Tests.** `RedisConnectionTest`: `aConnectionThatAwaitsItsTurnEndsOnlyOneThatStallsInIt`, `anOpenTransactionIsReadToItsEndThoughOthersHaveFilledTheBoundOnInput` and `aLongCommandPassesThoseThatLieBehindWaits`.
