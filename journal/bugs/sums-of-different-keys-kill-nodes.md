# Sums of `merge-all` calls with different keys killed small nodes

**Found by** following a lead of the independent test of wide clusters: a junction's sum is booked as its longest part.

**How it showed.** Twenty workers, at ten nodes of 256 MiB, each merged 8 MB under keys of their own into one map at the same instant. The map's replicas held about 65 MiB.
Two nodes ran out of heap. So did two of five nodes, which use no junctions. With 1.4 and 4 MB, all lived.

**Cause.** All `merge-all` calls on a map have one target, and piles of one target were planned as if their sum were as long as one of them. With different keys it is as long as all. A home's pile could reach
the whole memory for piles, a gathering stopped only at half of that plus twice its longest part, and a junction's sum was the next one's part. The result was logged as one call, far longer than such a heap takes from a client.

**Fix.** A notice says whether its pile has one layout. Those that do not are booked by the sum of their sizes, and a batch takes a quarter of the memory for piles, or one pile. The others wait at their homes.
Since the primary plans by what was offered, new keys may make a pile three times its first call or a 32nd of that memory, and never more than half of it. Then the home opens another.
The same load, with 4, 8 and 12 MB, then ended in success or `FULL` for every call. A node held at most 184 MiB after a full collection.

**Cost.** Calls with equal keys are booked so too. Where their homes' piles together pass a 32nd of the heap, they are logged as several totals, and junctions add up fewer of them.

**Tests.** `OffersWithoutRoomTest.pilesThatMayHaveDifferentKeysAreGatheredOnlyAsFarAsTheyFitTogether` and `HomePilesTest.onlyNewKeysCloseAPileThatHasOutgrownItsOffer`.
