# A node's clean stop leaves its Redis clients' takes waiting, and they swallow items

**Severity: lost items in an ordinary rolling restart.** On db36e382, 12 of 12 items were lost; the control lost none. **38ae9627 has it too.**

Redis clients wait in `MUSTER.CALL queue Q take`. Their node gets SIGTERM, they see their connections end, and they take again on another node.
Items put a second after the node has exited reach nobody. In another run the old takes went on swallowing items for about 5 s.

Breaks docs/redis.md (a take needs a client that is there: closing the connection withdraws the call; R8). It is inside O18's ten seconds, but here
no client died, and the node stopped in good order.

**Likely cause** (read, not confirmed). `Server.stop` hands over primaries and exits, without withdrawing the Redis port's takes or waiting for `AbandonedTake`. Only the lapse ends them.


**Found by** the independent test of the fixes for wrong answers. It is open: no fix has been tried, and it has no test yet.
