# Tasks got `FULL` on an empty cluster

**Found by** the independent test of sets of tasks and waves, as `waves/tasks-get-full-on-empty-cluster`. `WaveRoomTest` later showed the same between nine sets.

**How it showed.** Twelve tasks each added to a counter 60,000 times, on empty heaps of 256 MiB. Nine to eleven of the workers got `FULL`.

**Cause.** Each batch staged a part of its pieces, found the rest of the room taken by the others' parts, and began again. No task was done for two seconds, which a home took as proof that there was no room.

**Fix.** A home that is short of room has its batches wait in one queue for the whole cluster (`RoomQueue`), and each is staged and applied while the others wait. A worker gets `FULL` for its
writes only after two batches of one attempt have failed like that, once the two seconds have passed. Claims wait while their home has batches in the queue.

Counting staging as progress would have turned the refusal into a hang. A turn that the set gave out was built first, and passed the case, but sets compete for room with each other too.
The queue is in no log: a batch that cannot reach it goes ahead, a silent one loses its place after 2 s, and any after 30 s.

**Cost.** Batches that are short of room wait for each other, even in different namespaces, and a true `FULL` takes one more try.

**Tests.** `StagedRoomStoriesTest.batchesThatEachStageAPartTakeTurns`. Its run under a quota passed before too, so it does not show that the
[bursts under a quota](tasks-contributions-get-full.md) are cured, though they take the same path.
