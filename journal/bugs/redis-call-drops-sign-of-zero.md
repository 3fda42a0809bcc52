# `MUSTER.CALL` returned -0.0 as 0

**Found by** the independent test of the Redis port, as a lead with no script.

**How it showed.** A stored -0.0 came back as `0`.

**Cause.** Doubles are formatted through `BigDecimal`, which has no negative zero.

**Fix.** `Resp.real` writes `-0`. Redis's own commands are unchanged, since their replies are made by log entries.

**Tests.** `RedisConnectionTest.aNegativeZeroKeepsItsSign`.
