# A wait on a deployed type was answered from old state

**Found by** the second independent test of the clients and connectors.

**How it showed.** A wait missed its deadline, and the model was set and then cleared. The next wait returned the withdrawn model at once.

**Cause.** A client cannot know whether a deployed wait takes something, so it kept every result for the next equal request.

**Fix.** The result of a blocking method that changed nothing has a second value. A client never hands such a result, or a refusal, to a
later request.

**What else was considered.** An annotation would leave existing types wrong, and one method may do either.

**Cost.** One byte in such a result.

**Tests.** `DeployedTypesTest.theResultOfAWaitSaysIfItChangedNothing` and `ResumedWaitsTest`.

**In Python.** The same rule, which the trace "a deployed wait is answered from before it began only if it changed something" shows.
