# A restore from a named pipe closed the cluster

**Found by** the independent test of upkeep: `echoes/restore-from-named-pipe-closes-cluster`.

**How it showed.** `muster restore <(...)` called a good backup bad, or hung, and left every group closed.

**Cause.** A restore reads its file twice, and made a copy only for `-`.

**Fix.** Whatever is neither a regular file nor a folder is copied first, for both kinds of restore.

**Test.** `StreamedBackupIT.aPipeWithANameIsReadOnce`.
