# Redis transactions that were open together killed a node

**Found by** an independent test of the Redis port. 38ae9627 has it too.

**How it showed.** On a heap of 256 MiB, 100 clients each queued 90 commands of 10 KB and then sent `EXEC`. The node ran out of heap. So it did with 24 clients of 8 MB that did not wait for each other.

**Cause.** Between two commands [a connection always read on](redis-load-closes-bystanders.md), so open transactions could hold the port's whole 96 MiB. Every `EXEC` then made its copies at once.

**Fix.** Open transactions have a total of their own, which is 16 MiB on that heap. Past it, one grows only with the turn, and keeps the turn until it ends or there is room.
The `EXEC` of a transaction of over 16 KiB needs the turn too, unless all input is within its bound. Apart from two reads for each connection, the heap thus holds that total
without copies, and with copies only the bound on input and one connection's call. The total comes out of the half of the heap that data cannot take.

There is still only one turn, and its holder waits for its own client or group, never for another connection. But clients can wait for each other, so a holder that pauses for two seconds
while others wait has its transaction refused with `OOM`, where its connection used to be closed. After two such stalls, those in line that do not fit are refused too, or each could stall in its turn.

With 87 MiB of data on each node, the 24 clients all finished, and of the 100 that waited for each other, 18 finished and 82 got `OOM`. No node died.

**What else was considered.** Waiting alone deadlocks clients that wait for each other. Refusing at once would fail clients that only need slowing.

**Cost.** Transactions that must be open together and pass the total are refused, even on an empty node that could have held them: 11 of those 100 on a heap of 512 MiB, where no node had died.
Past the bound on input, long transactions run one at a time, so one whose group is slow holds up the rest.

**Tests.** `RedisConnectionTest`: `aLongTransactionPastTheBoundOnInputRunsOnlyInItsTurn` and `aTransactionThatStaysOpenPastTheTotalIsRefusedWholeWhenAnotherWaits`.
