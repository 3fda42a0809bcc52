# A Redis transaction was refused although the open ones were within their total

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 did not have it.

**How it showed.** Two clients each queued 5 MB and paused for 4 s. One got `OOM`, where the manual allows 16 MiB.

**Cause.** A transaction of over 1 MiB kept the turn between its commands, and was refused for stalling in it.

**What failed.** In 45695387, the turn ended between two commands whenever [the total](open-transactions-kill-node.md) had room. Both transactions then succeeded, but each counted against the bound on input, so
all other commands of over 16 KiB took turns. In the independent test of that change, 16 writers made 750 such commands in 3 s instead of 4,078, an allreduce of 20 Redis parties took 9.6 s instead of 0.2, and a slow sender was closed.
A paused transaction was also still refused beside commands of 16 MB. The change was undone.

**Fix.** An open transaction counts only against the transactions' total. Its `EXEC` takes its bytes from the bound on input, or else needs the turn. It gives
way to others only if it holds the turn, which it then does only past that total.

**Tests.** `RedisConnectionTest`: `transactionsWithinTheirTotalMayStayOpenTogether` and `pausedTransactionsMakeNoOtherCommandWaitForTheTurn`.
