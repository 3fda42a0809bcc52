# An interrupted Java task counted half done

**Found by** the independent test of the clients and connectors, as the case `interrupted-java-task-counts-partly`.

**How it showed.** `shutdownNow` interrupted a body, which restored the flag and returned. The set ended as done with 25 of 30.

**Cause.** The loop sent the finish before it noticed the flag.

**Fix.** It looks at the flag first, and gives the task back. Python's interrupts are exceptions, so it has no such case.

**Test.** `JavaClientIT.aTaskWhoseBodyWasInterruptedIsDoneAgain`.
