# The backup of a cluster that was a quarter full was refused

**Found by** the independent test of memory, as `room/backup-of-total-cannot-be-restored`.

**How it showed.** Its only object was an allreduce with a total of 8 million doubles.

**Cause.** The same as [a large total of integers](large-total-spoils-backup.md).

**Fix.** Totals are saved and restored in pieces.

**Tests.** `LongRecordsTest`.
