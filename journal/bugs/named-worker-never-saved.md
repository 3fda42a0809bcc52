# A named worker with many results was never saved

**Found by** the independent test of replication and disks.

**How it showed.** Its group's refill never ended while the worker went on calling.

**Cause, fix, cost and tests** are those of [the allreduce that was never saved](busy-allreduce-never-saved.md).

**Case.** `core/named-worker-never-saved`.
