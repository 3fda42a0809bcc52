# A repair filled the survivors' disks

**Found by** the independent test of replication and disks.

**How it showed.** Five nodes with disks of 1,150 MiB were filled, and two were killed. Two survivors halted with "No space left".

**Cause, fix, cost and test** are those of [a refill](refill-fills-disk.md). Replicas that find no room stay unbuilt.

**Case.** `core/repair-fills-disks`.
