# A live worker's next task lapsed while its last one was written

**Found by** the independent test of sets of tasks.

**How it showed.** A task made 5,000 ordered writes under a lease of 1 s. The next task never ran, and with `max_attempts=1` the set was
aborted because its worker had "died".

**Cause.** A node claims a worker's next task while it applies the last, and tells it only afterwards. The worker's renewals named the last
task, and a set renews no lease that its worker has not heard of.

**Fix.** While any batch is being written, a renewal that names only won tasks renews whatever lease the worker has. That ends with the
writes, so a grant that was really lost still lapses. Claiming late for batches of many turns was suggested, but a single write can be slow
too.

**Cost.** Idle workers go on renewing until the set's writes have been made.

**Tests.** `TaskStoriesTest.aWorkerKeepsItsNextTaskWhileItsLastOnesWritesTakeLongerThanItsLease`.

**Case.** `sets/live-worker-loses-next-task`.
