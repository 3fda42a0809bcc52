# One long vector made every key of a task's call reserve 216 bytes

**Found by** the independent test of the nodes, as the case `small-task-gets-full`. It came with [the counting of the index of shapes](index-of-shapes-was-not-counted.md), and was never released.

**How it showed.** A task added to 500,000 counts in 50 calls, each of which also had one histogram of 64 bins. It reserved 108 MB, and got `FULL` on nodes that were a fifth full.

**Cause.** `MergeForecast` charged 192 bytes for each key of a call that was not all short values, as if each key had a shape of its own.

**Fix.** Such a call pays 192 bytes for each distinct shape in it. That still bounds `ShapeCounts`, which keeps one tally for each batch and shape. Calls do not share
the charge, so it holds whichever of them is made or discarded first. A `Layout`'s hash now covers its dimensions, so that many shapes of one length do not collide.

**Test.** `PieceShapesTest.eachShapeOfACallIsCountedOnce`, which also asks that a hundred shapes pay for a hundred.
