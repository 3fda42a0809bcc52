# The log's padding filled a low disk during a slow backup

**Found by** the independent test of the padding that ends each sync at a block's end. No release had it.

**How it showed.** With 270 MiB free, 1,500 small calls a second beside a backup over a thin link halted a node after 150 s.

**Cause.** A backup pins the log, and the throttle's slowest pace counts entries' bytes. Each sync took 4 KiB whatever it held.

**Fix.** A segment that is begun with under 1 GiB free is not padded. Such a disk is as exposed to spoiled blocks as under 0.5.0. On a roomy one,
padding can still take the log past its limit until the backup ends. Both would go if a slow backup no longer pinned the log.

**Tests.** `SpoiledBlocksTest.aLowDiskIsNotSpentOnPadding`.
