# A write that comes after its body has returned is missing from a done set

**Found by** the independent test of earlier suspicions. It is a stated limit, since no fix exists.

**How it shows.** A body hands a write to a pool of threads and returns. `run` and a driver's wait end normally without that write. It
comes a second later, is dropped, and only then aborts the set.

**Why no fix exists.** Take two runs of one program. In both the body returns and the pool keeps the task, and only in the second does the
pool write, after any delay. Up to then the client sees the same in both. It must end the first, so it ends the second too. Waiting until
the task is unreachable would hang any program that keeps its tasks in a list, as a Python loop's variable does. Refusing writes from other
threads would not help, since the refusal comes just as late.

**What is done.** The write throws, is logged and aborts the set, so later waits fail. A body that returns a future is refused.

**Test.** `TaskStoriesTest.aWriteAfterItsBodyHasReturnedThrowsAndAbortsASetThatWasReportedDone` shows what does happen.

**Case.** `leads/known-late-write-after-done`.
