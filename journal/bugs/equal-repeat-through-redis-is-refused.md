# An equal repeat through the Redis port was another call

**Found by** the independent check of recorded requests against the promises, in `history/equal-repeat-through-redis-is-refused`. The test of sums found the same cause in `sums/narrow-allreduce-wraps`.

**How it showed.** A call with a vector of 64 elements got `CONFLICT` when it was repeated through the Redis port. A sum of `uint8` whose OP had an unusual spelling was not widened, so 200 + 200 gave 144.

**Cause.** The port had its own rule for the form of arrays. It packed only sums, and knew those by three spellings.

**Fix.** The port and the Java client share `Operation.arrayFormFor`, and the port gives it the parsed OP. `OldFingerprints` still matches the unpacked records of 0.5.0.

**Tests.** `RedisConnectionTest.aCallHasTheBytesThatAClientGivesIt`.
