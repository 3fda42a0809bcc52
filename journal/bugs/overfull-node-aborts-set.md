# An overfull node let live workers' leases lapse

**Found by** an independent test that followed other tests' leads, as `loose/overfull-node-aborts-set`.

**How it showed.** Another run filled the nodes past their reserve. A set with `max_attempts=1` was then aborted, because its live workers had "died or gone silent".

**Cause.** A set's `renew` and `release` needed room like any change, and a lapse counts as a failed attempt.

**Fix.** From version 6 both pass as the calls that free room do. Neither adds a lease.

**The third call.** A lease also ends by `fail`, which that fix left out. Seed 3100007685 found it during the work on 0.7.0: a body threw while the nodes were full, its report was refused, and the set was aborted
for a worker that had "died", with the real error lost. From version 7 `fail` passes too. It keeps one short error for each open task, and drops the traceback if there is no room.
Having clients fall back to `release` was not chosen, since the attempt would not count and the error would still be lost.

**Tests.** `StagingTest.anOverfullNodeRenewsAndReleasesALeaseOnTasks` and `sinceVersion7AnOverfullNodeRecordsAFailedAttemptWithoutItsTraceback`.
