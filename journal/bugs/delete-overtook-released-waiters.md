# A delete overtook the waiters that a deployed object's change had released

**Found by** the independent test of the core, as `core-delete-overtakes-released-waiters`.

**How it showed.** 300 workers waited at a deployed gate. A driver opened it, got its answer, and deleted it. Only 30 to 126 were released, and the others got `DELETED`.

**Cause.** An outcome ends after 10 ms, even between a change and its waiters' next tries. A delete ran as soon as it was applied, and ended every call that had ever waited.

**Fix.** From version 8, a delete that finds waiters due another try waits among the object's calls. No later call runs before it, so it cannot starve, and it is made with the outcome that has tried the last of them.
Not ending such an outcome would have needed no new rule, but would leave an entry without any bound.

**Cost.** Such a delete waits for deployed code. Any other is as quick as it was.

**Test.** `DeployedTypesTest.aDeleteComesAfterTheWaitersThatAChangeHasReleased`.
