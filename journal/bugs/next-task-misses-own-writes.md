# A worker's next task missed its own earlier writes

**Found by** the independent test of sets of tasks and waves, as `waves/next-task-misses-own-writes`.

**How it showed.** A lone worker did two tasks, each of which read a total and set it one higher. Its home was stopped, or its connection broke, while the first
task's writes were being made. The second task read the old total, and the set ended at 1.

**Cause.** The resent `finish` lost to its own first copy, and a worker that had lost was let go as soon as its task was won. A task is won when its batch is
committed, which is before its writes are made. A duplicate, an attempt in parts (`hold`) and one that had found no room (`is-won`) were answered in the same way.

**Fix.** Every answer that says "you have lost" now passes through `WinnersWrites`. It reads which batches the set has committed and not yet applied, and asks
again until all of those are gone. If the set is aborted meanwhile, as by a refusal of the winner's write, the worker gets `ABORTED`. So does one that finds no room in an
aborted set, which used to be told that it had lost.

Waiting until nothing is being written would starve a worker in a busy set. Parking the question at the set would need a record, which an overfull node refuses,
and new stored state. A read needs neither.

**Cost.** A beaten worker makes one more round trip, and may wait for other tasks' batches that were committed before it lost, and up to 50 ms more.

**Tests.** `BeatenWorkerStoriesTest`, all six of whose runs failed before. In the simulator's runs of tasks, each worker that does not overlap now reads its last task's sums as it begins the next.
