# A second resume forgot the run's steps, and the rerun lost a read

**Found by** the independent test of steps and reads in reruns. No release had it.

**How it showed.** A worker made a step, missed a deadline, resumed, and read. Its rerun missed nothing, so it read straight after the step, saw the present, and did other work a second time.

**Cause.** A resume forgot which steps had been begun, so the read's record passed for [one from before the step](../steps-and-reads.md).

**Fix.** In both clients, the steps that a run has made go on counting as begun at their places after it resumes.

**Cost.** A client keeps a few numbers for each step until its second checkpoint after it. A rerun that skips a read which such a run made after resuming gets that result, as in 0.3.0.

**Tests.** `ReadsAroundStepsTest.aStepStillCountsAsBegunAfterItsRunHasResumedAgain`, and its twin in `test_reruns.py`.
