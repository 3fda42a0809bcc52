# A step whose tries overlapped was forgotten, and the rerun lost a read

**Found by** the independent test of steps and reads in reruns. No release had it.

**How it showed.** A worker began a slow step again, and then cancelled its first try. The second returned, and the worker read and did some work. Its rerun read the present, and did other work too.

**Cause.** A step moved between two sets, of those that were begun and those that were given up. The first try's end took it out of one, and the second's out of the other. So the read's record passed for
[one from before the step](../steps-and-reads.md). A step that was still under way at a resume or a change was forgotten as well.

**Fix.** In both clients, a step counts as begun everywhere from its first try until one has an outcome with its place checked.

**Cost.** While a step is under way, every read that it could alter has two records, even past changes and checkpoints. A rerun that skips such a read may get its result, as in 0.3.0.

**Why that has no fix.** After `S` under way, `C` and `R`, a rerun makes `S`, `C`, another step and `R`. It makes those calls whether it has skipped the read or repeats it, and the one that repeats it must get the record.
`aReadMayBeSkippedThatCameWhileAStepFromBeforeAChangeWasUnderWay` is expected to fail, and `aStepCountsAsBegunWhileItIsUnderWay` has the other rerun.

**Tests.** In `ReadsAroundStepsTest`, `theTriesOfAStepMayOverlap`, `aStepCountsAsBegunWhileItIsUnderWay` and the generated runs. In Python,
`test_a_slow_step_counts_as_begun_whatever_its_run_does_meanwhile`. Both clients run the trace "a step is made although an earlier try is given up meanwhile".
