# A rerun that skips a finished step and its read is answered from before its next step

**Found by** the independent test of steps and reads in reruns. Release 0.3.0 has it too. **It is open.**

**How it showed.** A worker put each item that a map lacked under a step key, and then read the map's keys. Its rerun skipped the first item, put the second, and was told only of the first.

**Cause.** A record holds [the number of steps that were begun](../steps-and-reads.md). One had been, and the rerun has made one, so nothing shows that it skipped a read.

**Why it has no fix.** A group could compare the steps' sums as well. But a worker whose step differs between runs, such as one that reports each start under a new key, makes the same calls and then repeats its read.
It would see the present, and its work could count twice. The rerun that repeats its read wins, as in 0.3.0. A rerun that repeats its finished steps, which changes nothing, and skips only their reads is answered rightly.

**Tests.** In `ReadsAroundStepsTest`, `aStepMayBeSkippedTogetherWithItsRead` is expected to fail, and `aReadMayBeRepeatedAfterAnotherStepThanBefore` has the other rerun.
