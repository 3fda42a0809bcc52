# Pacing tenants slowed their sums and failed their Redis writes

**Found by** a new independent test of tenants (`try-gate-pace-slows-sums` and `try-gate-redis-writes-fail-under-pace`). No release had either bug.

**How it showed.** With a quota of 32 MiB, 16 workers and arrays of 2 MB, eight rounds of an allreduce took 8.9 s, against 0.9 s on 0.7.0.
And when 48 Redis connections of a tenant with 8 MiB each set one key to 1 MB three times, 13 of the 144 writes failed with `NOT_SENT`.

**Cause.** The [pace for bursts](burst-passed-a-tenants-quota.md) charged every argument's length, though sums and overwrites store nothing more. It turned early calls back and kept no line, so a call could lose all of the Redis door's 250 attempts.

**Fix.** The pace is gone. Not counting those attempts would have mended only the writes. Giving back the charge of a sum would not have helped a round, which answers nobody until all have been let in.

**Cost.** A tenant's burst passes its quota again, as in 0.7.0.

**Test.** `GuardsIT.aTenantMaySendFarMoreThanItStores`, whose writes passed their deadline with the pace. Without it, the tester's rounds took 1.0 s, and all 144 writes passed (one run each).
