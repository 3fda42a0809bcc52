# A move stuck in a swap that the next plan did not want

**Found by** the simulator, in seed 111018107 on 65a76fc7.

**How it showed.** Five nodes joined within seconds. One group kept four voters for good, and the cluster never became healthy. No release had this bug.

**Cause.** A newcomer was taking the primary's place when a new plan wanted none of the four. The primary chose to drop itself first, which
it does by handing over to a voter of the plan. There was none, and no learner is added during a swap.

**Fix.** If neither of the two is wanted, the primary drops the other, and goes on to add the plan's nodes.

**Cost.** None.

**Test.** `ReplicaTest.aMoveEndsThoughANewPlanWantsNoneOfTheVotersWhileTheLeaderIsBeingReplaced`.
