# After a refused step, a rerun that skips a read is answered from before its own step

**Found by** trying a further pair of runs in `ReadsAroundStepsTest`. **It is open.**

**How it showed.** A run's step was refused, and it read. Its rerun had the same refusal, skipped the read, made another step, and read. It got the first run's result, from before that step.

**Cause.** A refused step [counts as begun](../steps-and-reads.md), and a record holds only the number of such steps. One had been begun and the rerun has made one, so nothing shows that it skipped a read.

**Why it has no fix.** A rerun that repeats the read after that other step makes the same calls, and must get the record, or its work could count twice. Recording the steps' keys would only change which of the two is
answered wrongly. The one that repeats its read wins, as in 0.3.0.

**Tests.** In `ReadsAroundStepsTest`, `aReadThatFollowsARefusedStepMayBeSkipped` is expected to fail, and `aReadMayBeRepeatedAfterAnotherStepThanBefore` has the other rerun.
