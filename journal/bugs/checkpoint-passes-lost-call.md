# A named worker saved a checkpoint past a call that was lost

**Found by** the independent test of the core, as a lead that `loose/lib/going_back.py` repeated.

**How it showed.** A worker's `add` was lost when its group went back in time. Its next checkpoint raised no alarm, and the rerun resumed past the add and read 0.

**Cause.** A checkpoint's answer named only its own group's era, and a takeover's named none. The rerun knows nothing of what the first run saw.

**Fix.** A takeover's answer names every group's era. Before a checkpoint, the home reads the groups that it has named to that connection since the last one, and the answer names their eras.
If the run began on another connection and has not taken over since, it reads all groups.

It gives up on a group after 500 ms, since a checkpoint must not need another group. That loses nothing that could be promised: a group can as well go back just after the checkpoint, when its only witness has ended.

**Cost.** A checkpoint takes one more round trip between nodes, and 500 ms more if a group that it covers is down. A takeover's answer has about 25 bytes for each group.

**Tests.** `EraStoriesTest.soIsAWorkerThatSavesACheckpointOrTakesOverInAnotherGroup` and `aCheckpointGoesAheadWithoutAGroupThatIsDown`.
