# One damaged log silenced a restarted cluster, if another node had missed a split

**Found by** the independent test of the core's record. Release 0.3.0 did not have it.

**How it showed.** One of three nodes was down while the groups split. The others were killed, one with a bad byte in its log, and all three were started.
No group had a primary until an operator ran `trust-disk`. No answer was wrong.

**Cause.** The damaged folder may start over only on a majority's vote in each of its groups. The node that had missed the split had no replica of the children, and so no vote
there. It could not get one either: [restarted replicas](two-old-folders-after-moves.md) wait to hear every voter, and the damaged one is not heard until it has started over.

**Fix.** A replica that still holds a child's slots votes for the child, if the node has never had any of it. It is then no different from a voter that lags.
It does not know the child's members, so some other vote must name them.

**Cost.** None.

**Tests.** `MovingStoriesTest.norAfterEveryProcessHasStopped`. `aFollowerThatMissedASplitAndAnEmptiedOneServeNothingOfTheChildWithoutTheThird` checks that such a vote is not enough alone, and passes without the fix too.
