# A task with a large write hung beside a low disk

**Found by** the independent test of the core's record. 0.3.0 did not have it.

**How it showed.** A task wrote 12 MB while one node's disk was low, and its worker still waited after 75 s.

**Cause.** [Long calls are put off](refused-large-writes-fill-disk.md) and then refused through the log, but never a system call, and staging is one.

**Fix.** A long piece gets `FULL` after the same three seconds. That needs no log entry, since staging has no record.

**Cost.** None.

**Test.** `SmallDisksStoriesTest.aTaskHearsThatItsLargeWriteIsRefused`.
