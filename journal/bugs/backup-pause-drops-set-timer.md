# A backup could hide a committed batch from recovery

**Found by** reading the code, and confirmed by a test of the state machine.

**How it showed.** A batch's node died, and the batch became overdue while a backup had paused its group. If a call reached the set before
its timer rang, no search found the batch until another timer rang in that group.

**Cause.** A primary searches for abandoned batches only after a timer has rung, and a call replaces the set's timer.

**Fix.** Replacing a timer that is due counts as its ringing. That flag is not replicated, so it needs no gate.

**Cost.** None.

**Tests.** `StagingTest.aBatchThatBecameOverdueDuringABackupIsFoundThoughACallResetsItsTimer`.
