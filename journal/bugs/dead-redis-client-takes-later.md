# A Redis client that had closed went on to take items

**Found by** the independent test of earlier suspicions.

**How it showed.** Workers pipelined `latch await` and `queue take`, and were killed. When the latch opened 12 s later, their takes ran and
five of five items were lost.

**Cause.** The end of a client's input withdrew only the take that was under way, and nobody looked at the withdrawal's answer.

**Fix.** One rule: what a `take`, `acquire` or unnamed `poll` gets is written to the socket whole, or given back. None begins once the input
has ended. One that is under way is withdrawn by an `AbandonedTake`, which outlives the connection, and puts the item back or releases the
lease if the call had already succeeded. So does a reply whose last byte never reached the socket. Sending a reply's first byte and watching
for a reset would tell a closed client from one that only shut its sending half, but not through a tunnel, so that was not built.

**Cost.** A client that shuts its sending half, as `nc -N` does, gets `WITHDRAWN` for these calls. An item that is put back goes to the end
of its queue. Each item's reply has a write of its own.

**Tests.** `RedisTakesIT.noTakeBeginsBehindAWaitOnceTheClientHasClosed`, `whatATakeGetsAsItsClientClosesIsGivenBack` and
`anItemThatNeverLeftTheNodeIsGivenBack`.

**Case.** `leads/dead-redis-client-takes-later`.
