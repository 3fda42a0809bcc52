# Redis readers of one sparse vector killed their nodes

**Found by** the independent test of values' forms, as `forms/sparse-reads-by-redis-kill-nodes`.

**How it showed.** Sixteen clients read a sparse int64 vector of 8 million at once, on empty nodes of 1 GiB. Each node that was asked ran out of heap.

**Cause.** A relay asked whether the unpacked reply had room, and did not take it, so all relays passed together. Each then unpacked the whole array,
at 8 bytes an element.

**Fix.** The room is taken as it is asked for. A result that has waited five seconds goes on regardless, but only one at a time. `ResultWriter`
unpacks a block at a time, for every type and shape.

**Cost.** Such replies wait for each other.

**Tests.** `WideSumsIT.manyRedisClientsReadTheLongestSparseVector`.
