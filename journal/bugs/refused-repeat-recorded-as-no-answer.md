# The fault suite took a refused repeat for a call without an answer

**Found by** the scenario `full-disk`, once, with seed 302513855.

**How it showed.** "No call fails" listed an `allgather` as `NO_ANSWER`. It had ended after 105 ms of its 90 s, at about the time when the disk filled.

**Cause.** The test's, as far as the evidence goes: the run's record was not kept. A named party's arrival still counts after its wait limit. If its repeat gets `FULL`,
the client [rightly says that the outcome is unknown](repeated-arrival-said-not-to-happen.md). The recorder wrote that down as `NO_ANSWER`, and the check, which allows `FULL` for that call, could not tell it from silence.
A simulated story gives this result every time. Serving repeats on a full node would not remove it, since the first try may never have arrived.

**Fix.** The record keeps the status. The check allows `FULL` as an unknown outcome only for a named arrival, and only if the same caller's equal arrival had reached its
wait limit and none has succeeded since. Any other unknown outcome still fails.

**Cost.** None.

**Tests.** `RefusedRepeatTest` is the story. `TrialTest.itExcusesAnUnknownOutcomeOnlyIfThatIsFullForAnArrivalThatStillCounts` holds the check to that case.
