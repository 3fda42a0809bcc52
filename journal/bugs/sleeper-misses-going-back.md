# A client that slept through 256 primaries missed a loss

**Found by** the project's own story of [eras](../eras.md), which required the wrong answer.

**How it showed.** A client whose add had been lost read 0 with no error, once its group had had 256 more primaries.

**Cause.** An era that the group's table had forgotten counted as whole, so that no sound sleeper would be stopped.

**Fix.** The table keeps 2,048 eras, and an older one gets no verdict: that client fails with a message that says so, and its namespace stays open.
No bounded table can judge every sleeper, since each era has 32 random bits and an end, any of which some client may ask about. So the choice is between a refusal and a guess.

**Cost.** A sound client that leaves a group alone for 2,048 primaries must be made anew. A full table takes about 120 KB of each replica's heap.

**Tests.** `EraJudgeTest`, and `EraStoriesTest.aLossIsSeenByAClientThatSleepsThroughHundredsOfPrimaries`, which replaces that story.
