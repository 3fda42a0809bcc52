# How objects lie in memory

## The problem

A node must hold 2.4 million counters and 600,000 maps of 4 keys x 16 longs within 1 GB, apply 12,000 merges of 512
longs a round on one thread, and let the same map type grow to 10 million keys. Snapshots must not stop calls, and
replicas must get equal bytes from equal states.

Figures are from a loop that calls `LiveObject.apply` directly, on JDK 25 with G1 and an AMD EPYC with AVX-512. Other
work shared the machine, and repeats of one figure differed by up to half, so trust only large differences.

## One tree for every size of map

A map is a B+ tree of 32 entries a node, with each node's keys packed into one array. A small map is then a single
node: two objects, two arrays and its values. Key order gives three things for nothing: a page cursor that survives any
change, an image that does not depend on history, and no rehash, so no pause and no keys chosen to collide. A hash table
would be quicker for huge maps, but needs separate code for each of the three. It was not built.

| | Measured |
|---|---|
| A map of 4 keys x 16 longs | 725 bytes (512 are the longs; `bytes()` says 744), so 435 MB for 600,000 |
| A merge into a random one of those 600,000 | 0.9-1.0 us, nearly all cache misses, before the last change below |
| 10 million short keys with integer values | 44 bytes a key (`bytes()` says 44) |
| Filling that map in random order | 3.2-4.5 us a key, including encoding the call and garbage collection |
| Writing its image | 3,323 parts of 64 KiB, 230-400 us each |

A counter is one object holding one long. Storing vectors as ints until they outgrow them would save about 150 MB of the
435, at the price of twice the merge loops. It was not built.

Values are stored as the canonical result that `get` returns, so reading one copies nothing and `compare-and-set` is a
comparison of bytes. A vector is unpacked when it is first merged into. From 64 elements up it also keeps its last
result until it changes; below that, the wrapper and the second copy would cost more than encoding does.

## Images without copying the tree

Copying paths of the tree on write would not protect vectors, which change in place. So an image walks the live tree in
key order, and the map first hands it the old value of any changed key that it has not reached. Opening one is a single
allocation. Queues and rosters only grow at one end, so their images are a start and a count. Waiters and leases are
copied as arrays, which takes time in proportion to their number.

## Merges

Nanoseconds for a whole `merge` call of 512 longs, by the width they are packed at:

| Version | 1 byte | 2 bytes | 4 bytes | 8 bytes | Allocated |
|---|---|---|---|---|---|
| Four loops in one method; exact overflow check at 8 bytes | 292 | 186 | 1,139 | 1,297 | 72 bytes |
| A method for each width; a quick check at every width | 442 | 274 | 277 | 382 | 72 bytes |
| Plain sums parsed with no objects (kept) | 397 | 222 | 235 | 344 | 0 |
| The same with `-XX:-UseSuperWord` | 645 | 487 | 449 | 749 | 0 |

In the kept version 16 longs take 41-66 ns, and 8,192 take 2.8-5.2 us.

- The overflow check does not add and undo. One vectorised pass shows that every element is within 2^62 of zero, and
  only if that fails is each sum checked. A check that only reads is also what makes `merge-all` atomic.
- With all four loops in one method, the widths that came late in the run were four times slower.
- Escape analysis was expected to remove the key and operand objects. It did not, so the commonest merge has its own path.
- One-byte elements, the usual case for histograms, are the slowest to add, which suggests that C2 does not vectorise
  the widening of bytes to longs; the machine code was not read. A round's 12,000 merges cost each replica about 5 ms.
  That was later [confirmed by timing, and cured](applying.md).

## Barriers

Named parties get a place in a roster the first time they arrive, and a round is a bit set over those places. A round of
6,000 arrivals and wake-ups takes 0.4-0.8 ms, with numbers or with text. The roster is also what refuses an extra party:
without it, a seventh name at a barrier of six would be told that a finished round had released it.
