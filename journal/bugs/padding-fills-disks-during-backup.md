# The log's padding filled a low disk during a slow backup

**Found by** the independent test of the padding that ends each sync at a block's end. No release had it.

**How it showed.** With 270 MiB free, 1,500 small calls a second beside a backup over a thin link halted a node after 150 s.

**Cause.** A backup pins the log, and the throttle's slowest pace counts entries' bytes. Each sync took 4 KiB whatever it held.

**The first fix** left a segment unpadded if it was begun with under 1 GiB free. That exposed such a disk to spoiled blocks again, and is gone.

**Fix.** A slow backup [no longer pins the log](slow-backup-stalls-writers.md) if the disk has room to spool it. If not, it is given up once the log is over its limit
and only a quarter of the reserve is left beside the next snapshots. And a paced group is charged a block for each entry of small calls, so the throttle slows the padding too.

**Cost.** At the slowest pace a group logs eight entries a second, each with all the calls that have waited. A slow backup of a busy node with a low disk can fail.

**Tests.** `DiskPressureStoriesTest.smallCallsBesideASlowBackupDoNotFillALowDiskWithPadding`.
