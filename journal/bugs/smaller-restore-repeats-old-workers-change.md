# After a restore into fewer groups, a worker of 0.4.0 made its change twice

**Found by** the independent test of other tests' leads: `loose/smaller-restore-repeats-old-workers-change`.

**How it showed.** 10 of 60 reruns added twice instead of getting `EXPIRED`.

**Cause.** Where one run had gone past another's checkpoint, a restore that merges groups frees its records, and keeps the refusal only as a
floor above the checkpoint's. The test that refuses old workers looked only at records.

**Fix.** `OldWorkers.areBeyond` looks at the floor too. That also mends clusters that 0.5.0 has already restored.

**Tests.** `TurnsTest.anOldRunThatWentPastAnothersCheckpointIsStillRefusedAndListedInAMergedGroup`.
