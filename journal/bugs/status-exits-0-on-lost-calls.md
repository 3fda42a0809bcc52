# `status` exited with 0 while it said that confirmed calls may be missing

**Found by** the independent test of disks and backups, in the work for 0.8.0.

**Cause.** A partner's refusal of a folder that counts was printed, but was not taken for replicas that differ.

**Fix.** It is now, so `status` exits with 1 and an upgrade waits. Only a partner's refusal is reported, since other nodes come to accept such a folder.

**Test.** `OverruledReplicaTest.statusSaysThatTheOthersRefuseTheFolderThatCounts`.

The same test found two slips, each of which now has a check. The launcher took a file named `night - 1` for standard output (`StreamedBackupIT`), and the timer ordered backups by when they were written and not by their dates (`BackupTimerIT`).
