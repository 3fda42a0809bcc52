# An interrupt made a Java client's other loop throw

**Found by** the independent test of the clients and connectors, as the case `interrupt-breaks-other-task-loops`.

**How it showed.** `Tasks.run` threw `IndexOutOfBoundsException` or `NullPointerException`.

**Cause.** A stopped loop gave back its trail of tasks while its claim's answer was still using it, and the next loop took it.

**Fix.** A trail is thread-safe, and a late answer is harmless. It holds only hints.

**Test.** `TaskHistoryTest` has the late answer. Only the case's stress shows the race itself.
