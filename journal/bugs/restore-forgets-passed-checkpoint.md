# After a restore into fewer groups, a run that had been refused made changes twice

**Found by** reading the fix for [checkpoints after a restore](checkpoint-refused-after-restore.md).

**How it showed.** A run added to a counter five times. A rerun saved a checkpoint where the first had saved none, which the manual forbids,
and the counter's group refused its next add with `EXPIRED`. After a restore of five nodes into one, its adds ran, and the counter read 9.

**Cause.** A group notices such a checkpoint only while its own floor is lower. The merged group took the highest floor, and freed the
records from below it.

**Fix.** When a restore frees a group's records for that reason, it also raises the floor past every checkpoint that the group would have
refused. For a worker that keeps to the manual, the floor is there already.

**Cost.** After the restore the rerun gets `SUPERSEDED` in place of `EXPIRED`, whose message named the mistake.

**Test.** `RestoreTest.aRunWhoseCheckpointAnotherWentPastIsStillRefusedInAMergedGroup`.
