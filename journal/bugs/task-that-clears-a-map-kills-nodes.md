# A task that deleted a map and filled it again killed its homes

**Found by** the independent test of the core, as `task-that-clears-a-map-kills-nodes`. It came with the [check of shapes by key](tagged-maps-skip-shape-check.md), and was never released.

**How it showed.** A task deleted a map and merged 2 million short keys into it, 18 MB in all. Nodes of 512 MiB ran out of heap, one after another.

**Cause.** After a delete, the home kept a string and two map entries for every merged key, which nothing counted.

**Fix.** A merge after a delete carries one flag, and any other at most a bit for each key (`CheckedKeys`). Keys that are only merged into are not followed at all if the merges have one shape.
Otherwise `ReplacedKeys` shares the keys out by hash among passes, each of which is reckoned to take half the writes' counted bytes, or 2 MiB.

**Cost.** A batch that replaces keys of a map, and merges several shapes into millions of its short keys, is read some tens of times on its home. That number does not grow with the batch.

**Tests.** `PiledWritesTest.theCheckOfMergesAfterADeleteKeepsAndSendsNoKeys`. `aWrongShapeIsFoundAmongMoreKeysThanOnePassFollows` guards the passes.
