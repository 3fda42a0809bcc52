# An interrupted backup filled all disks

**Found by** the independent test of the core.

**How it showed.** `muster backup` got SIGTERM beside writes of 300 MB/s. Within 11 s all three logs had filled disks of 2,500 MiB, and the nodes halted.

**Cause.** A backup's snapshot stays open for 10 s after its last fetch, and its group cannot be saved meanwhile. After 2 s without progress, the
throttle took the saves for hung, and stopped slowing the writers.

**Fix.** An open export counts as progress, since it either goes on or is given up.

**Cost.** Bulk writers are slow for up to 10 s after a backup is interrupted. They were also slow throughout a backup over a thin link. Both now take a low disk, since
the export is [spooled](slow-backup-stalls-writers.md).

**Tests.** `DiskPressureStoriesTest.aBackupThatStopsFetchingDoesNotLetTheLogOutgrowItsLimit`.
