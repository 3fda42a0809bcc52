# A restore into fewer groups that was interrupted at its end could never be finished

**Found by** reading the restore's code. It was reproduced on a group's state, and not on real nodes.

**How it showed.** A worker and a client with chosen numbers had records of the same long result, and floors above them in another group.
The first attempt loaded everything, but did not open the group. The second could not load the worker's record.

**Cause.** A result goes only with the first of a slot's records, and the others refer to it. The first attempt's floors freed both records.
The second skipped the numbered one, which was now below its floor, and with it the result. A worker's records are never below a floor.

**Fix.** Workers' records refer only to results that came with other workers' records.

**Cost.** A result can go to a slot twice.

**Test.** `RestoreTest.aSecondAttemptLoadsAResultThatTheFirstAttemptsFloorsHadFreed`.
