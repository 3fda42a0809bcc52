# A refused contribution erased finished totals

**Found by** the independent test of the core, as `refused-contribution-erases-totals`.

**How it showed.** On empty nodes, a contribution that one replica had no room to copy got `FULL`. Nine of ten earlier totals were then too old.

**Cause.** A long call's refusal is logged with a made-up room of nothing, which the allreduce believed. The failed round also counted as one of the
two that are always kept.

**Fix.** That room is not shown to objects, and only rounds that were not aborted count towards the two (`LogRules.keepsTotalsThroughFailures`).

**Cost.** Failed rounds no longer free the last two totals of a full node. `keep-from` and `delete` do.

**Tests.** `LongRecordsTest.aRefusedContributionLeavesTheTotalsThatFitAndAtLeastTwo`.
