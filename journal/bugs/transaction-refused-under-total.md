# A Redis transaction was refused although the open ones were within their total

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 did not have it.

**How it showed.** Two clients each queued 5 MB and paused for 4 s. One got `OOM`, where the manual allows 16 MiB.

**Cause.** A transaction of over 1 MiB kept the turn between its commands, and was refused for stalling in it.

**Fix.** The turn ends between two commands whenever [the total](open-transactions-kill-node.md) has room.

**Cost.** None was measured.

**Test.** `RedisConnectionTest.transactionsWithinTheirTotalMayStayOpenTogether`.
