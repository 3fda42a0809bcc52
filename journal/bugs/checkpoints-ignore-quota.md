# Checkpoints ignored a quota

**Found by** the independent test of the operator's tools.

**How it showed.** With a quota of 4 MiB, 305 workers saved 116 MiB, and another namespace could not create a counter.

**Cause.** A checkpoint had the node's allowance past its limit, and never looked at the quota.

**Fix.** A namespace that is over its quota goes through a full node's steps. The directory's primary counts its objects without its
results, and tells the groups when checkpoints have added two sixteenths of the quota, and then one more. Each allowance starts from
what was there when the step before came into force, so a burst that overshot cannot keep a worker from its checkpoint. A generation is
listed once for each step, so no format changes and no old entry names a later step.

**What else was weighed.** Taking only checkpoints that add no more than they free was suggested. But the results that a checkpoint
frees are in other groups, so a worker that was over its quota by its results could never have saved its first.

**Cost.** A worker whose checkpoint grows is refused once the allowance is spent. A new primary of the directory grants the allowance
afresh.

**Tests.** `MemoryStoriesTest.checkpointsTakeANamespaceOnlySoFarPastItsQuota` and
`RoomTest.aNamespaceThatIsFarOverItsQuotaTakesOnlySmallCheckpointsAndThenOnlyThoseThatAddNothing`.

**Case.** `operator/checkpoints-ignore-quota`.
