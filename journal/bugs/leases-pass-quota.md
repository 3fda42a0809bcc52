# Leases passed a quota without bound

**Found by** the independent test of other tests' leads, in its case `loose/leases-pass-quota`.

**How it showed.** A namespace with a quota of 1 MiB acquired tens of thousands of permits for an hour each, and none was refused.

**Cause.** A lease reserved no room.

**Fix.** A semaphore's request reserves its lease's size, under `LogRules.chargesPermitLeases`. The first needs none, so that a lock can still guard
the work that frees room. A queue's grants are bounded by its items, and are how it drains, so they are not refused.

**Cost.** Over a quota or on a full node, `acquire` gets `FULL` while the semaphore has any holder or waiter.

**Tests.** `GroupLeasesTest.overAQuotaASemaphoreGivesOnlyOneLeaseAtATime`.
