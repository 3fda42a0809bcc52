# A starting node made a Redis take after withdrawing it

**Found by** the independent test of earlier suspicions.

**How it showed.** A client sent `take` to a node that was starting, and closed after a second. An item that was put 12 s later was lost.

**Cause.** The port withdrew the copy that its relay had turned back, and then tried the call again under a new number.

**Fix.** A withdrawal ends the connection's caller, so there is no further try. A call that was turned back needs no word to its group.

**Tests.** `RedisConnectionTest.aTakeThatTheNodeTurnedBackIsNotMadeAgainOnceItsClientHasClosed`.

**Case.** `leads/turned-back-redis-take-is-not-withdrawn`.
