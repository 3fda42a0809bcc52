# Deleting a deployed object aborted the tasks that called it

**Found by** the independent test of the Redis port and deployed types (`ports/delete-of-deployed-object-aborts-tasks`).

**How it showed.** Tasks called a plain method while a driver reset the object now and then. The set was aborted with "the object was deleted".

**Cause.** Every deployed call is parked until its outcome is logged, and a delete woke all parked calls with `DELETED`. Under one lock, a call that never waits comes before or after a delete.

**Fix.** If some calls have yet to be tried, a delete empties the object in place, ends only those that have waited, and raises the revision so that no outcome on its way fits. The rest run on the new object.
An outcome can end between a change and the waiters' next try, so the object also remembers the last call that has ever been tried. Logs of earlier releases keep the old rule.

**Tests.** `StagedDeployedCallsTest.aWriteThatHasYetToBeTriedComesAfterADelete`, and two stories of deletes in `DeployedTypesTest`, one of which had required `DELETED`.
