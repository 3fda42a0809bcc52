# A replica that stayed behind let the log grow without limit

**Found by** the independent test of replication and disks.

**How it showed.** A node with too small a heap had a log of 1,076 MiB after 1,200 calls.

**Cause.** Its last entries could never be committed there, and such entries were written again only if the group had no primary.

**Fix.** They are written again whatever keeps them uncommitted.

**Cost.** None measured.

**Test.** `FollowerRoomTest.itsLastEntriesDoNotHoldTheSharedLog`.

**Case.** `core/lagging-replica-pins-log`.
