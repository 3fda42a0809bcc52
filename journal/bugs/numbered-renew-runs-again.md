# A numbered renew ran again

**Found by** the independent check of recorded requests against the promises, in `history/numbered-renew-runs-again`.

**How it showed.** A repeated `renew` with `CLIENT` and `SEQ` cut a lease of ten minutes to three seconds, and a rival got the permit.

**Cause.** The Redis port silently dropped the name and number from `renew` and `release`, since calls on leases are never replayed.

**Fix.** The port and `muster call` refuse a number on any call on a lease, by one rule in `LeaseCalls`.

**Tests.** `RedisConnectionTest.aCallThatCouldNotRunOnceIsRefusedWithAdvice`, `CommandsIT`.
