# A generic call was refused on a type that is neither listed nor deployed

**Found by** the full test run. No release has it.

**How it showed.** Fifteen simulator tests got `NO_SUCH_METHOD` for calls to the types that they build into their nodes.

**Cause.** [A generic call asks `$waits`](timed-out-deployed-wait-stays.md) of any type that `BuiltInMethods` does not list, but only deployed types answered.
The client passed the refusal of the question on to its caller.

**Fix.** A group answers for every such type that it has. One that is not deployed has no listed waits, so the answer is false.

**Cost.** A read compares its method's name once more.

**Tests.** `DifferingReplicasTest`, `BackgroundWorkTest` and `LeftOutGroupsTest`.
