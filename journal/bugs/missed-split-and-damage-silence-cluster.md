# One damaged log silenced a restarted cluster, if another node had missed a split

**Found by** the independent test of the core's record. Release 0.3.0 did not have it.

**How it showed.** One of three nodes was down while the groups split. The others were killed, one with a bad byte in its log, and all three were started.
No group had a primary until an operator ran `trust-disk`. No answer was wrong.

**Cause.** The damaged folder may start over only on a majority's vote in each of its groups. The node that had missed the split had no replica of the children, and so no vote
there. It could not get one either: [restarted replicas](two-old-folders-after-moves.md) wait to hear every voter, and the damaged one is not heard until it has started over.

**Fix.** A node votes for a child of which it has never had anything, if a marked replica has held its slots there in this run. It is then no different from a voter that lags, and counts as marked in the child's recovery too.
It does not know the child's members, so some other vote must name them.

**What failed.** At first only a parent that was still on the node voted. The independent test of the nodes' fixes showed that a parent which had meanwhile moved away is removed as soon as the node starts.

**Cost.** None. A node that restarts once more after that removal no longer knows, and the children then wait for `trust-disk`.

**Tests.** `MovingStoriesTest.norAfterEveryProcessHasStopped` and `norIfTheParentHasSinceMovedAway`. `aFollowerThatMissedASplitAndAnEmptiedOneServeNothingOfTheChildWithoutTheThird` checks that such a vote is not enough alone, and passes without the fix too.
