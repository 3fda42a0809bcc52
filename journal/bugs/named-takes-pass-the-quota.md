# The records of named takes pass a namespace's quota (open)

**Found by** the independent test of the fixes to recovery and closing.

**How it showed.** In a namespace over its quota of 1 MiB, named workers called `step(key).take()` with 1,000 keys of 1,000 bytes each, and got `NO_ROOM` for all.
After about 90 workers on heaps of 256 MiB, other namespaces got `FULL`. No node died in 696 workers.

**Cause.** A call that may free room is held to the nodes' reserve, but not to a quota. So is the claim of its step key, which is recorded first, in another group, and stays if the call is refused.
This is what 3,000 calls of a named client added to the results of a namespace that was over its quota, in one run each:

| Call | 0.3.0 | Now |
|---|---|---|
| A step's `take` of an absent queue, with a key of 1,000 bytes | Nothing | 3.6 MiB |
| `take` or `poll` of absent queues, with no step (100 got `NO_ROOM`, and the rest `CONFLICT`) | Nothing | Under 0.1 MiB |
| `take` or `poll` of an emptied queue | 0.2 MiB | 0.2 MiB |

**What was tried.** Refusing such records over a quota bounds them, but a named worker can then no longer drain a queue: `RoomTest.aNamedWorkerCanDrainAQueueThatIsOverItsQuota` failed.

**What was not tried.** A claim's group cannot know whether the take will find an item. Going on without the claim would let one key be used for two objects unnoticed, and so would
erasing it after `NO_ROOM`, since another copy of the call may still run. A further step of the quota, which counts results as well as objects, would bound them, but would stop a long drain by steps part of the way.

**Test.** `RoomTest.theClaimsOfTakesKeepNearTheQuota` is expected to fail.
