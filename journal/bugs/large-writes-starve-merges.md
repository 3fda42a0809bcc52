# Large writes starved merges and allreduces

**Found by** the independent test of merges, barriers and allreduce.

**How it showed.** Beside 16 writers of 4 MB, merges of 64 doubles got three answers in 40 s.

**Cause.** A primary gathered totals only when no large call was waiting, and only while fewer than two batches were in flight.

**Fix.** Totals are gathered beside waiting bulk. Small ones pass it, and large ones take one place in its line at a time, so the rest
go on combining. They also get a turn once the log has committed all that it held when they began to wait.

**Cost.** Beside large writes, totals combine a little less.

**Test.** `TotalsBesideBulkTest`.

**Case.** `rounds/large-writes-starve-merges`.
