# Renewals of short leases crowded out the tasks

**Found by** the simulator, in seed 309005333 on 2fb343b6.

**How it showed.** With leases of 30 ms, slow disks and queues of 593 bytes, a run of tasks had not ended after three minutes in a healthy cluster.

**Cause.** The Java client sends a late renewal again on a new connection, and gives that up after one lease. So each of five workers dialed a node every 30 ms.
A relay pauses a call for longer the longer it has been put off, which favours new renewals over the tasks' own calls.
On d3cae1ed the seed takes 163 simulated seconds, 70 without the second connection, and 61 with no renewals at all.

**Fix.** After such a renewal has failed, the next new connection comes about a second after the last. The seed then takes 71 s. Leases of a second or more are renewed as before.
The Python client keeps its second connection open and is unchanged. It was not measured with such leases.

**Cost.** A lease of under a second lapses more easily if its own connection is busy and the second one fails once. The task may then be attempted again.

**Test.** `TasksTest.unansweredRenewalsOfAShortLeaseOpenOneConnectionASecond`.
