# A worker that had been frozen staged a large attempt for ever

**Found by** the independent test of sets of tasks.

**How it showed.** A worker with a batch of two was frozen past its lease. It then sent 197 MB for 20 MB of writes, and never finished the
second task.

**Cause.** The lapse freed the second task, but the worker went on to it with no lease. A set keeps parts only for a worker that has one.

**Fix.** A worker calls the new method `hold` before each staging, which gives it a lease on that task unless another attempt has won.
Claiming again was suggested, but a claim may wait or give another task, and the finished attempt would be thrown away. A worker whose
renewal is refused also claims before its next task. Unused pieces are kept only until the task that their worker was at is won, where they
used to stay while it had any lease.

**Cost.** One more round trip for an attempt of over 8 MiB.

**Tests.** `test_a_worker_that_has_lost_its_lease_takes_one_up_to_stage`;
`TasksTest.aWorkerTakesUpALeaseBeforeEachStagingAndStopsOnceTheTaskIsWon` and `...aWorkerWhoseLeaseHasEndedClaimsBeforeItsNextTask`;
`TaskSetTest.aWorkerCanHoldAnOpenTaskThatItHadLost` and `...unusedPiecesAreKeptOnlyUntilTheirWorkersTaskIsWon`.

**Case.** `sets/frozen-worker-stages-for-ever`.
