# A backup did not fit a cluster like the one that it came from

**Found by** the independent test of the operator's tools.

**How it showed.** Three nodes of 256 MiB held an allreduce of 67 MiB, under a limit of 104. `restore` into three equal nodes failed for
lack of memory. Release 0.3.0 restores it.

**Cause.** The fix of [restart-after-restore-loses-objects](restart-after-restore-loses-objects.md) kept the parts of a half-loaded object
beside it, unless it was a map, a queue or a value. That about doubled an allreduce, a checkpoint or a deployed object, and added less to a
barrier, a latch or a set of tasks.

**Fix.** No parts are kept, and `PartlyRestored` and its tag are gone. Every type must be able to be saved between two parts, and then take
the rest. All but the barrier already could, since their records stand alone and an accumulator knows which chunks it has. A barrier took a
party of 0.1.0 for one that had yet to get its round, so it now saves only the rounds that it has read.

**Cost.** None.

**Tests.** `ReloadedRestoreTest` reloads a replica after every piece of each type, and now requires that the heap on the way stays within
1% of the whole object's. Also `HalfRestoredTest.aBarrierTellsPartiesOfVersion1FromThoseThatHaveYetToGetTheirRounds`.
