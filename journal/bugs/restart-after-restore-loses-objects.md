# A restart after a restore dropped restored objects

**Found by** the independent test of replicas that differ.

**How it showed.** After a restore and a clean restart, 30 of 240 counters went from 101 to 1, and `status` was healthy.

**Cause.** A node saved a snapshot between two pieces of a long vector. The pieces so far were plain, so it was saved as an encoded result,
which could not take the next piece. On replay that threw on this replica alone, every later batch was refused as out of order, and
`restore-finish` opened the group regardless.

**Fix.** An accumulator knows how many chunks it has read, and saves only those until it is whole. Every type but the map, the queue and the
value is held in a `PartlyRestored`, which a snapshot saves as the parts that came. A batch that fails leaves the group closed until another
attempt is whole, and counts as an [exception that the replicas compare](exception-on-one-replica.md). A snapshot that 0.3.0 left in the bad
form takes its later pieces too, since an upgrade may be the first restart. `salvage` leaves out a group whose restore had not finished.

**What else was considered.** Keeping only raw parts until the last one would decode up to 2 GiB in one entry, with no check of room on the
way. Having `restore-finish` carry a count of batches would not serve a second `restore` command that only finishes what the first had
loaded.

**Cost.** While an object of another type was half loaded, its parts took heap beside it. That
[kept backups from being restored](allreduce-backup-does-not-restore.md), so `PartlyRestored` has since been removed.

**Tests.** `ReloadedRestoreTest` reloads a replica after every piece of every type that has several, and splits it half-way. Also
`RestoreTest.aGroupThatLacksPartOfTheBackupStaysClosedUntilAnotherAttemptIsWhole`, `HalfRestoredTest` and
`SalvageStoriesTest.aGroupWhoseRestoreHadNotFinishedIsNotPassedOffAsWhole`.

**Case.** `replicas/restart-after-restore-loses-objects`.
