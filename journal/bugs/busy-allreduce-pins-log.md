# A large allreduce in use kept the log from being freed

**Found by** the independent test of replication and disks.

**How it showed.** With no fault, a writer in another group fell from 20 to 0.2 writes a second, and 4,364 snapshots were given up in 113 s.

**Cause, fix, cost and tests** are those of [the allreduce that was never saved](busy-allreduce-never-saved.md).

**Case.** `core/busy-allreduce-pins-log`.
