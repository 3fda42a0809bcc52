# A wait that had lapsed started its limit again

**Found by** the independent test of the newest fixes to waits.

**How it showed.** A worker waited with a limit of 15 s, and was frozen from 1 s to 18 s. Its `take`, or its deployed `draw`, was still served at 24 s.

**Cause.** The wait's lease lapsed, and its alarm went with it. When the worker thawed, its node sent the copy that it had kept, which carried the whole limit.

**Fix.** Both clients already end a resumed or named wait themselves, with a copy that has no time left, if it is unanswered 200 ms after its limit.
They now do so for every wait that can lapse.

**Cost.** Such a wait sends one more copy if its answer is over 200 ms late.

**Tests.** `DeployedWaitStoriesTest.aWaitThatLapsedWhileItsClientWasFrozenDoesNotStartItsLimitAgain`, and `test_a_wait_that_can_lapse_is_ended_by_its_client_after_its_limit`.
