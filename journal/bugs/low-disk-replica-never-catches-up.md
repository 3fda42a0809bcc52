# A replica with a low disk never caught up

**Found by** the independent test of the fixes to the Redis port (`low-disk-replica-never-catches-up`).

**How it showed.** A replica with 100 MiB free and a hash of 120 MB missed 1 MB of deletes, and stayed behind for good. With another node down, its group stopped. No release had this.

**Cause.** The follower kept room for a snapshot that could not fit anyway. So it turned the entries down and asked for a snapshot, which it then had to refuse.

**Fix.** If its disk cannot take the snapshot, it takes the log for as long as that leaves a sixteenth of the reserve, and room for its own next snapshots if those fit at all.

**Cost.** Such a replica can use most of its reserve for the log.

**Tests.** `SmallDisksStoriesTest.aReplicaWithNoRoomForASnapshotCatchesUpFromTheLog`.
