# A task of many `merge_all` calls kept all nodes busy

**Found by** the independent test of sets of tasks and waves, as `waves/many-merge-alls-block-all-nodes`.

**How it showed.** One task of 20,000 small `merge_all` calls was not done after a minute. Its client took each node for dead in turn, and sent it a copy.

**Cause.** A home added each write to one total, and each addition walks all the total's keys.

**Fix.** `PiledWrites` adds an attempt's sums of many keys by halves, so that totals of like size meet. That covers long vectors and waves too. The case's task now takes a second.

**Tests.** `PiledWritesTest.eightTimesTheMergesOfManyKeysCostAboutEightTimesAsMuch`. `TaskEndingStoriesTest.manyMergesOfManyKeysAllCount` checks the sums.
