# `HKEYS` failed when the values were large

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** A hash of 20 values of 1 MB could not list its fields.

**Cause.** It read the whole map, which is limited to 16 MiB.

**Fix.** It reads only the keys. `STRLEN` and `HSTRLEN` also stopped copying the value that they measure.

**Cost.** None.

**Tests.** `RedisCallTest.fieldsAreListedHoweverLongTheirValues`.

**Case.** `doors/hkeys-fails-on-large-values`.
