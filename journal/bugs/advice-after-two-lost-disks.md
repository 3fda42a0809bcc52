# Two gaps in the advice after two lost disks

**Found by** the simulator, in seeds 400023574 and 400037436 on d3cae1ed. No answer was wrong, and both clusters rightly refused calls.

**How it showed.** In the first, a child's only two copies were lost just after a split. `status` said to see to the parent first, though that was serving.
In the second, a group lost two disks just after a move. `status` named the node that had left the group, and not the one that had joined it and lost its disk.

**Cause.** One node ran on an old folder from before the split, and the advice took that copy for one that would yet apply it.
In the second case the last copy had missed the newcomer's promotion, and the advice named only the voters that this copy knew.

**Fix.** If the only copies from before a split are known to be old and their group serves, the advice is to bring back a disk or to salvage.
Where too many voters have lost data, the advice also names a learner that has no sound copy. It still names the node that left, since the last copy cannot know of that.

**Cost.** None.

**Tests.** `ClusterHealthTest.aChildWhoseOnlyCopyIsInAnOldFolderIsNotReferredToAParentThatServes` and `aLearnerWhosePromotionTheLastCopyMayHaveMissedIsNamedToo`.
