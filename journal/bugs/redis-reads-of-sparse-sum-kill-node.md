# Redis readers of a sum of a few hundred bytes killed their node

**Found by** the independent test of clients' recorded requests, as `history/redis-reads-of-sparse-sum-kill-node`.

**How it showed.** 24 clients read a sum of 8 million counts from an empty node of 512 MiB.

**Cause.** The same as [for a stored vector](sparse-reads-by-redis-kill-nodes.md).

**Fix.** Replies take their room, and arrays are unpacked a block at a time.

**Tests.** `WideSumsIT.manyRedisClientsReadTheLongestSparseVector`.
