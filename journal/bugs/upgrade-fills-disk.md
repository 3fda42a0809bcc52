# An upgrade filled the disk, and halted the node

**Found by** the independent test of the operator's tools: `upkeep/upgrade-fills-disk`.

**How it showed.** A node that waited for a late member wrote through its reserve and exited. The old release then could not start there either.

**Cause.** A quiet node saves every group to free its log. On trial the old files must stay, so that frees nothing, and a low disk only made it
save sooner.

**Fix.** A node takes no snapshots of its own accord on trial. It serves no calls then, so its log hardly grows. In the case's script the trial now writes
under 1 MiB.

**Tests.** `OldPipelinesTest.noSnapshotOfARefusedUpgradeHidesTheHoldFromTheNext` required the trial's snapshot, and now requires that there is none.
