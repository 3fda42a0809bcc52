# A live worker lost its next task after a wave had held its last

**Found by** the simulator, in seed 1200026416 at 90d05d850. It has no case.

**How it showed.** With no fault for 19 s, a worker lost a lease of 1.5 s on a task that it had never begun, and its set was aborted.

**Cause.** A wave reserved the worker's task 7, which ends the lease on it. Its renewal at 21.1 s was therefore answered with false, and it stopped renewing. The task was then committed in its home's own batch after all.
The home claimed task 11 for the worker at 22.6 s, and held that back while the writes were made, which took longer than the lease. [An earlier fix](live-worker-loses-next-task.md) lets renewals keep such a lease, but none came any more.
The rest after a late renewal played no part, since a lease of 1.5 s never rests.

**Fix.** A worker renews for as long as its `finish` can bring it a lease. A set answers true to a renewal that names one task, if that task is still open (`LogRules.keepsFinishersRenewing`). That revives no lease.
Both clients also renew during a `finish` that claims, whatever an earlier renewal said, as they do during `hold`.

**What else was considered.** The home could renew what it holds back, but that is a second way to keep a lease, and it would keep a frozen worker's too. Claiming only after the writes costs every task a commit.

**Cost.** Workers that wait for a wave go on renewing, as they did while they worked.

**Tests.** `NextTaskLeaseTest` fails without the set's part. `TasksTest.aWorkerWhoseLeaseHasEndedRenewsAgainWhileItsFinishClaims` and its namesake in `python/tests/test_task_leases.py` fail without the clients'. The seed passes on its own commit with both.
`TaskSetTest.aWorkerCanHoldAnOpenTaskThatItHadLost` took the false for one open task as its sign that the lease was gone. It now names two tasks for that.
