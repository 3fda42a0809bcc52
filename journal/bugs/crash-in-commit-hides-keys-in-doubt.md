# A node that died in its commit never named its keys in doubt

**Found by** the independent test of the fix for [dropped merges](combined-min-of-zeros-is-lost.md). No release had it.

**How it showed.** A lone node was killed when its verdict appeared. 68 of 80 keys had a value that the replay had chosen, and none was named.

**Cause.** The keys were logged after the commit, by a run that had begun on trial.

**Fix.** A node logs them before it says that it is ready.

**Tests.** `DroppedMergeStoriesTest.anUpgradeOfEqualReplicasIsCommitted`.
