# A task's write that could not fit starved other runs

**Found by** the independent test of memory, as `room/waiting-write-starves-other-runs`.

**How it showed.** A committed merge had come to need more room than the nodes had, and waited. From then on, another namespace's calls that needed a few MiB never ended, on half-empty nodes.

**Cause.** Each try of that write counted its bytes as wanted. Nodes grant room in order of group, so its group got all that there was, and could not use it.

**Fix.** A write asks for room only if a grant could satisfy it. What is wanted is not replicated, so no entry changes its meaning.

The write itself still waits until there is room, as the manual says. Its task is committed and may be partly written, and a set is never aborted for lack of room.

**Tests.** `StagingTest.aWriteThatCannotFitAsksForNoRoomUntilItCan`.

**Whom it still held up.** This was found by reading. A node takes up at most 256 abandoned batches at once, and a write that waits keeps its place for good. So 256 of them kept that node from finishing any other set's batch whose home had died.
Now each set may always have one under way: `ManyPiecesTest.writesThatWaitForGoodKeepNoOtherSetsBatchFromBeingRecovered`.

Three waits remain, none of them measured. Its own set is not done. A batch that would give one of its keys another shape must wait, or the committed merge could be refused.
And if it was first in the queue of batches that are short of room, it keeps that place for up to 30 s, once.

**Why the last two stay.** `WriteThatCannotFitTest` shows both, as expected failures, and that a batch with neither cause goes on. Letting the clashing batch pass would have a counted task's merge refused.
The place in the queue is what proves a later `FULL` true: a batch that goes while the last one's pieces are staged finds their room taken, and its worker is refused after two such tries. A home sees no difference between
a write that cannot fit and a slow one, nor does a group know whether the room is only held by staged writes. A lead of 5 s makes the test pass, but would bring [false refusals](tasks-get-full-on-empty-cluster.md) back wherever a batch takes longer.
