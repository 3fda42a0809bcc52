# A Redis transaction was refused although the open ones were within their total

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 did not have it.

**How it showed.** Two clients each queued 5 MB and paused for 4 s. One got `OOM`, where the manual allows 16 MiB.

**Cause.** A transaction of over 1 MiB kept the turn between its commands, and was refused for stalling in it.

**Fix.** The turn ends between two commands whenever [the total](open-transactions-kill-node.md) has room.

**Cost.** A paused transaction now counts against the bound on input. On a heap of 256 MiB, one of 5 MB makes all other commands of over 16 KiB take turns. In the independent test of this fix, 16 writers
then made 750 such commands in 3 s instead of 4,078, and an allreduce of 20 Redis parties took 9.6 s instead of 0.2.

**Test.** `RedisConnectionTest.transactionsWithinTheirTotalMayStayOpenTogether`.
