# Renewals of short leases filled a slow log

**Found by** the simulator, in seeds 900024680, 901007651 and 902031642 at 31de2fe4.

**How it showed.** With leases of 30 or 200 ms behind a slow log, runs of tasks did not end in a healthy cluster.

**Cause.** The Java client renewed as fast as the log answered, on two connections, though each renewal came after its lease had lapsed. The second connection was paced only after a failure.

**Fix.** A lease of under a second rests for the remainder of a second after a renewal that took as long as the lease. Its second connection is used about once a second, whatever the answer.
Each change was tried alone on 31de2fe4, where the seeds replay. The figures are simulated seconds.

| Change | 900024680 | 901007651 | 902031642 |
|---|---|---|---|
| None | fails | fails | fails |
| Pacing the second connection | fails | fails | 219 |
| Resting the first | 136 | 163 | fails |
| Both | 141 | 167 | 217 |
| No renewals at all, as a bound | 127 | 151 | 178 |

The Python client gave each renewal up after a third of the lease and sent the next, which made 999 in ten simulated seconds with a lease of 30 ms and no answers.
It and its standby now rest in the same way, once renewals have waited as long as the lease. Such a renewal is then given a second, since it still brings news of an abort. The client's other tasks' renewals
wait for it, or are left to the standby.

**Cost.** A lease of under a second that has lapsed once may stay lapsed for a second, so its task is more likely to be attempted again. Longer leases are renewed as before.

**Tests.** `TasksTest.aShortLeaseInASlowClusterIsNotRenewedAsFastAsItCanBe`, and its namesake in `python/tests/test_task_leases.py`. `aSlowClusterHasOneRenewalAtATimeOnEachOfTwoConnections` pinned the old pace with a lease of 300 ms, so its times are now four times as long.
