# An upgrade lost tasks' writes if a group of 0.3.0 had split under Redis pipelines

**Found by** the independent test of upgrades.

**How it showed.** Two nodes joined three of 0.3.0 while pipelines read hashes of one field. Tasks later added 960 to counters, of which 30 to
60 were missing after the upgrade. With larger hashes, `salvage` lost 90 under its all-clear.

**Cause.** A hold lay in the parent's log, and its `run` under the child's snapshot. `OldHolds` took that gap for silence, so the slot's next
granted hold seemed to show that the first had been refused. Its lock's timer then took no number, and the parent's later tickets were wrong.

**Fix.** Only a hold or call in the same log is taken to have come behind a hold. A `run` or `finish` still counts in any log. The estimate can
still refuse such a hold on a large hash, but its slot's state comes from the child's snapshot, and the replay now
[follows the log's numbers](upgrade-after-old-restart-loses-tasks.md).

**Cost.** A hold that was refused just before a split, whose child was never saved, has less evidence, and may be left to the estimate.

**Test.** `OldPipelinesTest.butNotInTheLogOfASplitsChildWhoseSnapshotMayCoverTheFirstHoldsEnd`.
