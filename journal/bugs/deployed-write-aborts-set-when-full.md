# A task's call of a deployed type aborted its set on a full node

**Found by** the independent search for siblings of known bugs.

**How it showed.** Tasks each added 300 KB to a deployed object. When the nodes filled up, the set was aborted with a task half written.

**Cause.** What such a call adds is known only once it has run, which is after the commit, and its `FULL` was taken for a refusal.

**Fix.** A staged call may use half the reserve, so the task that crosses the limit counts and the next gets `FULL` when it is staged.
Beyond that, its `FULL` puts the write back, and it is begun again until there is room. Keeping it queued in its object was rejected, since
it would hold up the calls that make room.

**Cost.** A worker whose calls outgrow half the reserve waits instead of getting `FULL`.

**Tests.** `StagedDeployedCallsTest.aWriteDrawsOnTheReserveAndBeyondThatWaitsForRoom`.

**Case.** `siblings/deployed-write-aborts-set-when-full`.
