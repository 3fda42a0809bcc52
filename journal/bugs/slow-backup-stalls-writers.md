# A slow backup stalled bulk writers

**Found by** the fix for [an interrupted backup](interrupted-backup-fills-disks.md), whose cost it was.

**How it showed.** During a backup over a slow link, bulk writers were slowed to a trickle.

**Cause.** A group has one open snapshot at a time, and a backup's stayed open until its last slice had been fetched. So the group could not be saved, and the
throttle held the log at its limit.

**Fix.** Once the log is half full, or calls may soon have to wait, the rest of the snapshot goes to a spool file at the disk's speed, and the backup fetches from there.
Holding it in memory, as for a slow peer, would help only states that are small beside the heap.

**Cost.** Up to one more copy of the node's data on its disk, until the backup ends. A disk that this would make low gets no spool, and its writers are slowed as before.

**Tests.** `DiskPressureStoriesTest.writersKeepAQuarterOfTheirPaceBesideASlowBackup` and `aBackupThatWentThroughTheDiskHoldsEveryValueAsItWas`.
