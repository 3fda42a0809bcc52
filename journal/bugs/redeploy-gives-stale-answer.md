# After a deploy removed `@Blocking`, a new call was answered from old state

**Found by** the independent test of deployed types. 0.3.0 does not have it.

**How it showed.** An unnamed client's call of `@Blocking level()` passed its deadline. A deploy made `level()` plain or `@ReadOnly`, and another
client set the level to 3. The first client's next `level()` gave 0, in Java and in Python.

**Cause.** The parked call was tried under the new version and returned without a change. Only results of methods that block in the running version
were marked as having changed nothing, so the client kept this one as something taken, and handed it to the next equal call.

**Fix.** The result of every logged call that leaves its object's state alone is marked. Marking only calls that are known to wait would miss one that
had yet to be tried at the deploy. A plain method is also marked if it only stored initial values, or rewrote the object because fields were added or dropped.
Results are in the log, so no entry applies differently, and followers already accept the mark when they check an outcome.

**What is left.** If that same deploy changes only a field's type, so that its value is stored differently, a plain method's rewrite still passes for a change.
The state does not say which version wrote it. To tell, every changing call would have to restore and store its object twice. That was not tried, since it could make calls on large objects fail.

**Cost.** A byte in such results. The first change of an object, and the first after fields were added or dropped, restores and stores it twice.

**Tests.** `DeployedTypesTest.soDoesThatOfAWaitWhoseMethodHasStoppedBlocking` and `InitialValuesTest.soDoesAPlainMethodWhichMayHaveBeenAWaitBeforeADeploy`.
`InitialValuesTest.evenIfTheDeployChangedOnlyHowAFieldIsStored` is expected to fail.
