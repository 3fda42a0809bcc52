# A local worker that started in an outage failed its run

**Found by** the independent test of the executor (`executor/worker-replaced-in-outage-fails-run`).

**How it showed.** One local worker ended while the cluster was away for over 30 s. All 18 unfinished calls then failed with `BrokenExecutor`, though the other worker was well.

**Cause.** Its successor's first call had the usual deadline. It then left with the status that tells the driver that workers cannot join.

**Fix.** A local worker has no deadline for that call. It has the addresses by which its driver has joined, and ends with that driver. Other workers keep the deadline, since their error is how a wrong address or network shows, and their driver launches others once the cluster is back.

**Cost.** None is known.

**Test.** `test_a_local_worker_that_starts_in_an_outage_waits_for_the_cluster` in `test_worker_lives.py`.
