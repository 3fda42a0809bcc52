# An upgrade and salvage missed the copy of the last frame

**Found by** the tester of the operator's tools, as `u-ops-upgrade-discards-copy-of-last-frame` and `u-ops-salvage-ignores-copy-of-last-frame`.

**How it showed.** The power failed while a start wrote the log's last frame again, and the drive zeroed that block. In a folder of 0.5.0 the next start
upgraded without a warning, and a counter that had acknowledged 20 adds read 0. In this release's folders `salvage` gave the all-clear, and the counter read 19.

**Cause.** Only `LogStore.load` knew of [the copy](spoiled-block-loses-acknowledged-frame.md). Salvage read the bare segment. So did the upgrade, which then saw
another end than its trial was named after, and deleted the trial's files with the copy among them. And the earlier release could never have used the copy.

**Fix.** Three rules.

- The copy is named after its segment, and every reader opens a segment through `LastFrame.openSegment`, which lays the copy over it. No reader depends on a repair having run.
- An earlier release's segment is never written to. It keeps its copy until it is freed. Only syncing it would not do: if that release's last sync had failed,
  the trial would build on a frame that is only in the page cache.
- A trial is resumed if the old log has become shorter. That happens to such a frame at a power cut, and the copy then supplies it. A greater loss is found as damage, where a fresh trial took it for the log's end.

**Cost.** After an upgrade without a mark, one frame's worth of disk until the old segment is freed. Opening a segment lists the folder.

**What is left.** Releases up to 0.5.0 write their own last frame again with no copy, whenever they start.

**Tests.** `SpoiledBlocksTest.salvageReadsWhatTheNextStartWould` and `aPowerCutDuringAnUpgradeCostsNeitherReleaseAnything`. `TrialTest` has the failed sync,
the copy's deletion and `anOldLogThatLosesMoreOnTrialIsDamaged`.
