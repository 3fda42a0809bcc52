# Task workers got FULL for room that other nodes' batches held for a moment

**Found by** the independent test of the user's jobs. Release 0.3.0 did not have it.

**How it showed.** 600 workers each contributed 240 KB to an allreduce from a task, under a quota of 8 MiB. In two runs, 335 and 121 of them failed with `FULL`.

**Cause.** Contributions are now staged apart, so such a burst does pass the quota until it has been applied. A node puts its workers off for that, but gave up
once it had itself staged nothing for two seconds, though the other nodes kept taking the room in turn. A late worker's first claim was refused at once.

**Fix.** A node that finds no room reads the set's status, and waits for as long as tasks are getting done. A claim in a set that has begun waits in the same way.
A large batch can take more than two seconds to apply, which still failed 34 workers in one of six rounds, so the wait is 15 s while writes are being made. Ten rounds of ten then passed.

**What is left.** The independent test of the nodes' fixes paused a node for 3 s in such a burst, and up to 271 workers still got `FULL`. So did 12 once with no fault, on a loaded machine.
Batches that are staged and not yet decided hold the quota, and show in no status. The namespace really is over its quota then, and the set was finished rightly by the others. Such a job needs a larger quota than under 0.3.0.

**What else was considered.** Leaving staged writes out of the quota would let one run take any amount of memory for a while.

**Cost.** A refusal takes one more call, and a worker may hear of it later. Other calls that add data can still get `FULL` during such a burst, which the changelog's upgrade steps say.

**Test.** `StagedRoomStoriesTest.aWorkerIsNotRefusedWhileOtherNodesGetItsSetsTasksDone`. It does not show the longer wait, since applying takes no time in the simulator.

**Later.** What was left is [fixed](paused-home-holds-quota.md).
