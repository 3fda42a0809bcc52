# The index of shapes took memory that nothing counted

**Found by** trying variants of the core's tests after [their fix](waiting-pieces-keep-their-group-busy.md). It was never released.

**How it showed.** While staged writes gave a map's keys several shapes, each replica kept 16 bytes for each key and batch, outside every limit. A task of 2 million such keys kept its nodes busy for over a minute.

**Cause.** Whether a replica has built the index depends on when it last loaded a snapshot, so the index cannot be in a footprint. The time had three causes. A home
sent its worker back while the last try's pieces were still being discarded, so the group saw two batches and indexed both. The index copied two arrays for each key. And the home read the batch about 26 times.

**Fix.** Every staged merge reserves what its keys could take in the index, whether or not that is ever built: 24 bytes a key, and 192 more for a value that is not short, which may have a shape of its own ([now once for each shape of a call](small-task-gets-full.md)).
That is part of the write's room, so it is the same on every replica and older pieces weigh what they did. The room that a write reserves for new keys is unused while it is staged, so it serves for both.
A home discards a refused batch before it tells its workers. The index is now flat tables of numbers that also shrink (`KeyCounts`). The home first compares fingerprints (`MergedShapes`),
and follows the keys themselves only if one may get two shapes.

**Cost.** A staged merge into short keys that exist takes up to four times the room. A refusal takes one more commit.

The check is still dear for such a task. With only the first change, the task of 2 million keys had no answer after 150 s, at a load of 159. With all it was done after 86 s, at a load of 84, where one shape took 15 s,
and 0.5.0 answered `FULL` after 22 s. Each figure is one run. The worker seems to move while its home adds up 18 MB, so several homes stage the task and take turns for room. About half of the nodes' samples were in the index.

**Test.** `PieceShapesTest.theIndexOfShapesIsCounted`. It used to ask that two shapes weigh more than one, which no deterministic rule gives cheaply. It now asks for 24 bytes a key.
`KeyCountsTest` compares the table with a list, and `PiledWritesTest.twoShapesInDifferentKeysTakeFewMorePassesThanOne` guards the home's passes.
The time for two shapes is still open, as `PieceShapesTest.twoShapesCostLittleMoreThanOneBesideAnotherBatch`, which counts allocated bytes in its place. No fix was tried, since the index is what keeps a counted task's merge from being refused.
