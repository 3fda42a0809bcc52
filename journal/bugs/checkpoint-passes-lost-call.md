# A named worker saved a checkpoint past a call that was lost

**Found by** the independent test of the core, as a lead that `loose/lib/going_back.py` repeated.

**How it showed.** A worker's `add` was lost when its group went back in time. Its next checkpoint raised no alarm, and the rerun resumed past the add and read 0.

**Cause.** A checkpoint's answer named only its own group's era, and a takeover's named none. The rerun knows nothing of what the first run saw.

**Fix.** A takeover's answer names every group's era. Before a client sends a checkpoint, it calls `check-eras` with the slots that its run has had results
from. The home reads their groups, however long that takes, and the client judges the eras in the answer.

**What failed.** At first the home held the `store` itself, read the groups, and named their eras in the store's answer. That had two holes. It gave up on a
group after 500 ms, which is just when that group is starting from old disks. And the checkpoint was stored before the client could judge, so a worker that died
meanwhile left no witness. To drop only the limit would have widened the second hole, and a worker that had changed its connection would have waited for all groups.

To keep the eras in the checkpoint would also catch a group that goes back after it. It was not built: a restore, a reopened namespace and an era that is too old
for its group to know would each refuse a sound rerun for ever.

**Cost.** A checkpoint takes one more round trip, and waits for any group that its run has used. A takeover's answer has about 25 bytes for each group.

**Tests.** `EraStoriesTest.soIsAWorkerThatSavesACheckpointOrTakesOverInAnotherGroup` and `noCheckpointCoversACallThatHasBeenLost`. `aCheckpointWaitsForAGroupThatIsDownOnlyIfItsRunHasUsedIt` shows the cost. Python's is in `test_eras.py`.
