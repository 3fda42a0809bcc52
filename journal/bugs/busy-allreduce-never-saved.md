# A large object in use was never saved

**Found by** the independent test of replication and disks.

**How it showed.** A wiped node was not refilled after 64 s, and "giving up a snapshot" was logged 292 times.

**Cause.** At its first change, an allreduce or a client counted with its whole weight as old values, though the snapshot shares its
results. The job was cancelled, and each new try met the same.

**Fix.** Both count only what the live state has let go. And at the bound a job that is getting on is not cancelled: its group's
committed entries wait to be applied until it keeps less. Holding the applying, and not the proposing, is one rule for primaries and
followers, and the existing queues bound what piles up. A job that has been stuck for 2 s, an audit or a backup is still given up. A
snapshot that one call has spoilt begins again with its group held from the start.

**Cost.** A group's calls, reads included, can pause for as long as one object takes to write or send.

**Test.** `BackgroundWorkTest.writersWaitForASnapshotThatCannotKeepTheirOldValues` and
`RoomTest.aSnapshotDoesNotCountWhatItSharesWithAChangedAllreduceOrClient`.

**Case.** `core/busy-allreduce-never-saved`.
