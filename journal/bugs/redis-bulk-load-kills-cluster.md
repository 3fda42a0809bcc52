# A bulk load by `MSET` killed every node

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** Twelve connections sent `MSET`s of 230,000 small keys to heaps of 256 MiB. The nodes died, and again at each start.

**Cause.** The keys take eight times the bytes of the call, and nothing checked them. Only the late flag that a node is full stopped the
load.

**Fix.** Each command of a pipeline, and each transaction, is admitted for its new keys, fields and values. A command that has to wait
for a grant ends its pipeline, and the rest is sent again. `HSET` also stopped keeping a copy of every value that it replaces, unless
its map is near its own limit.

**Cost.** A heap of 256 MiB took 1,010,000 keys where it had taken 1,015,000, 102 values of 1 MiB for 104 or 105, and 11 of 8 MiB for
13. Those are what other clients get.

**Tests.** `BurstsTest.aBurstOfAnyRedisCommandStaysWithinItsRoom` and `FullHeapsIT`.

**Case.** `doors/redis-bulk-load-kills-cluster`.
