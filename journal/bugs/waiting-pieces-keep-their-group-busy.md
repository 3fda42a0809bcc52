# Pieces that had to wait kept their group busy

**Found by** trying variants of the core's tests after [their fix](keys-that-change-type-stall-their-group.md). It was never released.

**How it showed.** Two attempts at a task each merged into 12,000 keys and set them to text, and another call of the group got no answer in 20 s.
A task that deleted a map and merged 2 million keys of two shapes kept each node of 512 MiB in the index of shapes for most of 40 s of processor time.

**Cause.** A piece that waits is sent again and again. Each time it visited all its rival's pieces to contest them. One that waited for room had its keys indexed, looked up and removed each time.
The index's table does not cluster, since its keys are hashed, but it copies a bucket for each change.

**Fix.** A waiting piece contests only its rival's first piece, since a set gives up a whole batch. A piece is indexed only once it has room. The index is not built for a lone batch that its home has checked.
The other call's longest wait was then 0.5 s.

**Cost.** A piece that has no room gets `FULL` even if it also clashes with staged writes.

**Tests.** In `PieceShapesTest`: `aWaitingPieceContestsOnlyTheFirstPieceOfItsRival`, `aPieceThatHasNoRoomIsNotIndexed` and `aLoneBatchThatItsHomeHasCheckedIsIndexedOnlyOnceAnotherComes`.

**Still open.** All times are from a loaded machine.

- The two attempts' set was committed, but still being written after 75 s. So was a control that sets numbers, so the clash is not the cause. The task has 24,000 pieces, which are applied one after another.
- Each of two clashing batches can stage pieces that the other waits for, and a home does not learn that its batch was given up until it has staged all of it.
  What that costs was not measured. `twoBatchesDoNotWaitForEachOtherInOneMap` is expected to fail.
- The task of 2 million keys succeeded both before and after this fix, but took over a minute, where release 0.5.0 answered `FULL` after 40 s. Its index is still built in the end, perhaps for a second attempt.
  The index is in no footprint, so `theIndexOfShapesIsCounted` is expected to fail.

**Later.** [The index is counted](index-of-shapes-was-not-counted.md), and [batches no longer wait for each other](clashing-batches-wait-for-each-other.md).
The task of 24,000 pieces is no bug. Its pieces must be applied in turn, and each takes one commit, so its time is proportional to its writes. At a load of 90 to 150, tasks of 3,000, 12,000 and 48,000 pieces took
4.6, 3.4 and 4.4 ms for each, where a plain `set` took 4.6, 4.0 and 4.3. Release 0.5.0 took 3.6 ms for each of 24,000. Consecutive steps in one slot could share a piece, which would be a gain in speed only.
One cost is known from reading and was not measured: `Staging.onAnswer` scans a namespace's pieces for each staged call of a deployed type.
