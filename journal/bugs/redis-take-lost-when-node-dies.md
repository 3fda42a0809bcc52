# A live Redis client's take lost its item

**Found by** three independent tests, in `history/known-redis-take-lost-when-node-dies`, `loose/stop-loses-redis-items-over-quota` and `ports/withdrawn-redis-take-loses-item-over-quota`.

**How it showed.** Three kills of a node lost 28 of 10,614 items. Over a quota, an orderly restart lost 18 to 43 of 600.

**Cause.** An unnumbered take was confirmed before its reply was written, so for a while the item was only in one node's memory. It was given back by a new `put`, which a quota refuses. No design can mend that: survivors cannot tell a node that died just before the write from one that died just after, and the client has no identity by which to ask.

**Fix.** The port refuses `take` and `poll` without `CLIENT` and `SEQ`, and says to write a numbered call, or `receive` and `confirm`. The put-back is deleted. `Departure` keeps the withdrawal of waits at a node that is going.

These scripts make unnumbered takes, and are now refused:

| Script | The test that replaces it |
|---|---|
| `history/known-redis-take-lost-when-node-dies` | `RedisTakeFaultsIT.throughAKillAnOrderlyStopAndADrain` |
| `loose/stop-resets-redis-takers-items` | That, and `RedisConnectionTest.aStoppingNodeDeliversItsLastReplyToAClientThatGoesOnSending` |
| `loose/stop-loses-redis-items-over-quota`, `ports/withdrawn-redis-take-loses-item-over-quota` | `RedisTakeFaultsIT.overAQuotaATakeIsRefusedAndReceiveMakesRoom` |
| `leads/frozen-redis-taker-keeps-its-wait` | `RedisTakesIT.aFrozenClientKeepsWhatItTakesButNotWhatItReceives` |
| `leads/cut-off-redis-taker-keeps-its-wait` | `RedisConnectionTest.theKernelLooksForTheClientOfAWaitingTakeWithinTenSeconds` |
| `leads/turned-back-redis-take-is-not-withdrawn` | `RedisConnectionTest.aTakeThatTheNodeTurnedBackIsNotMadeAgainOnceItsClientHasClosed` |
| `leads/dead-redis-client-takes-later` | `RedisTakesIT.noTakeBeginsBehindAWaitOnceTheClientHasClosed` |
| `leads/redis-take-outlives-its-client` | `RedisTakesIT.whatATakeGetsAsItsClientClosesIsGivenBack`, `RedisStopIT` |

The control of `history/numbered-calls-fill-cluster-for-good` is refused too, as are the plain takes of the recorders in `history/lib` and `ports/lib`.

**Cost.** Programs that took without a number must change.

**Tests.** Those above, and `RedisConnectionTest.aCallThatCouldNotRunOnceIsRefusedWithAdvice`.
