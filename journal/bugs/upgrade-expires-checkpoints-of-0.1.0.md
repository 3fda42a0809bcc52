# An upgrade from 0.1.0 expired every named worker, and listed none

**Found by** the independent test of the operator's tools: `upkeep/upgrade-expires-checkpoints-of-0.1.0`.

**How it showed.** All eleven workers got `EXPIRED`, and neither `status` nor a log named any.

**Cause.** The list had a test of its own, which knew only the records of 0.2.0 to 0.4.0.

**Fix.** `OldWorkerSurvey` asks the very test that refuses workers.

**Still open.** Workers of 0.1.0 that ended with a checkpoint are listed, but are still refused.

**Tests.** `TurnsTest.aWorkerOfTheFirstReleaseThatCannotGoOnIsListed`.
