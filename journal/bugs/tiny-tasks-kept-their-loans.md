# A Java worker that lent its arrays failed on tiny tasks

**Found by** the independent test of the ledger, as `ledger/tiny-tasks-spoil-lent-arrays`.

**How it showed.** With `withLentArrays`, `inBatchesOf` and `overlapping`, a worker that refilled one buffer of 4 KB failed after its first task. No wrong sum was stored.

**Cause.** A tiny task's writes are held back while the next task runs, and still borrowed the array.

**Fix.** `UnsentTasks.add` ends the loans. **Cost:** a copy of under 16 KiB for each such task.

**Test.** `TasksTest.aTinyTasksLentArrayMayBeFilledAgainByTheNext`.
