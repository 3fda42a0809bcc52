# A step of 0.3.0 that was replayed without room passed for new in the next run

**Found by** the independent test of steps and reads in reruns. No release had it.

**How it showed.** After an upgrade, a worker replayed its startup step while its namespace was over its quota. It later saved a checkpoint, read and died. The next run made the step and read the present, so two rounds counted three times.

**Cause.** The step had an outcome but no claim. The outcome ended its count as begun, and the next run's claim was the first, at the later checkpoint.

**Fix.** The rule of [overlapping-tries-lose-reads](overlapping-tries-lose-reads.md): only an outcome with a checked place ends that count. That also covers a step that gives no place, because a chain may yet break.

**Cost.** A client keeps a number for each such step for as long as it runs, and the reads that the step could alter have two records. A rerun that skips such a read may get its result, as in 0.3.0.

**Tests.** `ReadsAroundStepsTest.aStepWithoutAClaimGoesOnCountingAsBegun` and the generated runs. Both clients run the trace "a step whose place could not be checked goes on counting as begun".
