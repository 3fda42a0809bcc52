# An upgrade from 0.1.0 expired every named worker, and listed none

**Found by** the independent test of the operator's tools: `upkeep/upgrade-expires-checkpoints-of-0.1.0`.

**How it showed.** All eleven workers got `EXPIRED`, and neither `status` nor a log named any.

**Cause.** The list had a test of its own, which knew only the records of 0.2.0 to 0.4.0.

**Fix.** `OldWorkerSurvey` asks the very test that refuses workers.

Workers that ended with a checkpoint were refused because a checkpoint of 0.1.0 was taken to cover nothing. A run now resumes from one at 2^50 plus its number,
and each group compares its records of 0.1.0 with that number.

To resume at 1 would let a run that never calls `resume` make all its changes again. To resume at the saved number itself would make that run's next checkpoint look
like one of 0.2.0 to 0.4.0, which covers every record of 0.1.0.

**Cost.** Such a worker's call numbers take eight bytes, and look odd in errors.

**Tests.** `TurnsTest.aWorkerOfTheFirstReleaseThatCannotGoOnIsListed`, and the three tests after it.
