# A restored barrier of many named parties lost the objects after it

**Found by** the independent test of replicas that differ.

**How it showed.** After a restore that held a barrier of 6,000 named workers, and a clean restart, 19 of 240 unrelated counters went from
101 to 1.

**Cause.** `Attendance` counted the parties whose rounds it had read, and a snapshot left that count out. A replica that loaded a snapshot
from between two parts ran past the roster's end, and dropped the rest of the restore.

**Fix.** As for [the vectors](restart-after-restore-loses-objects.md): a snapshot has the parts as they came. For snapshots of 0.3.0, the
count is worked out from the parties that have no round yet.

**Tests.** `ReloadedRestoreTest.aBarrierOfManyNamedParties` and `HalfRestoredTest.aBarrierTakesTheRestOfItsPartiesAndTheirRounds`.

**Case.** `replicas/restored-barriers-lose-objects`.
