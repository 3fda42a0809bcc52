# A JDK update under one node failed deployed calls for good

**Found by** the independent test of the system around Muster.

**How it showed.** 10 of 30 calls were `FAILED` and a set of tasks was aborted, while `status` was healthy. A named worker got the same
failures after the node had restarted.

**Cause.** The node could no longer start its second JVM, and logged that as each call's result.

**Fix.** A new JVM must answer a greeting before it is given any code. If it does not, no outcome is logged and reads are put off. The node
hands over its groups, is not handed them back, says so in `status`, and tries again every 5 s.

**What else was considered.** Halting the node, or calling it unfit to lead, would stop the built-in types too when every node gets the
update on the same night.

**Cost.** If no replica of a group can start the JVM, its deployed calls wait.

**Tests.** `CodeOutageTest` and `TypeKitTest.aJvmThatDoesNotStartIsNoFaultOfTheCall`.

**Case.** `outside/jdk-update-fails-deployed-calls`.
