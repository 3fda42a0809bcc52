# One task's sparse merges exhausted every heap

**Found by** the independent test of sets of tasks.

**How it showed.** A task merged four sparse vectors into each of 8,700 new keys. Nodes with a limit of 744 MiB came to hold 1,577 MiB, and
none could start again.

**Cause.** A staged write had three sizes. It was counted at its node's guess of eight bytes an element, reserved at twice that, and allowed
four times that with no check.

**Fix.** The group reckons one number when it stages a write: what the same call would reserve then, after the piece's earlier writes
(`Forecast`). That is reserved, counted and drawn on. A write that needs more, because its object has changed since, may use half the
reserve and otherwise waits. Applying with no check at all was rejected, since a key can be removed and its room filled before the commit.
Bounding every write as if its key were new was rejected too, since each sparse merge into a long vector would hold megabytes.

The home node had a smaller form of the fault: adding up two sparse merges made a dense sum of many times their size, and counted it
afterwards. It keeps them apart when its batches have no room for that (`BatchWritesTest`).

**Cost.** Every replica reads a merge's arguments twice, and staged merges hold more room. So a batch that finds no room is sent again in
smaller ones, and a worker gets `FULL` only when its node has staged nothing for two seconds.
On a busy machine, 192 tasks that merged 1 MiB each took 0.6 to 1.0 s, and 0.8 to 1.3 s before (six warm runs of each).

**Tests.** `StagingTest.writesAreRefusedWhenStagedOrElseTakeNoMoreThanWasCounted` and
`...aMergeWhoseKeyHasGoneSinceItWasStagedWaitsForRoom`; `StagedRoomStoriesTest.aSetThatFillsTheSmallestNodeGoesOnOnceThereIsRoom` and
`...attemptsThatFitOneByOneButNotAllAtOnceAreNotRefused`.

**Case.** `sets/sparse-merges-exhaust-heaps`.
