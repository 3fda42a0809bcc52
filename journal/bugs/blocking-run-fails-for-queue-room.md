# Java workers that shared a client failed for room in its queue

**Found by** the second independent check of a record.

**How it showed.** Of 64 threads that ran tasks of 10 MB through one client, 13 failed with "this thread cannot wait for room".

**Cause.** A worker's later calls are made on the I/O thread, where a full queue refuses calls. Renewals could be refused in the same way.

**Fix.** The queue's bound does not apply to a worker's own calls. It has one under way at a time, and holds its bytes anyway.

**Cost.** None.

**Tests.** `TasksTest.aWorkerIsNotRefusedForAQueueThatOthersHaveFilled`.
