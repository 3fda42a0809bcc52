# An allreduce's old totals filled its quota

**Found by** the independent test of clients' recorded requests, as `history/old-totals-fill-quota`.

**How it showed.** Two workers reduced 1 MiB under a quota of 32 MiB. From round 16 on, every round failed.

**Cause.** An allreduce kept old totals by its nodes' room, and a group heard of a quota only once it had been passed.

**Fix.** The directory tells each group what is left of each quota that has under 128 MiB, rounded down to a power of two (`QuotaRoom`). Old totals
take at most half of that. Dropping them only once the quota is passed was rejected, since the namespace's other writes would be refused meanwhile.

**Cost.** Each time that a namespace's room halves or doubles, every group logs one entry.

**Tests.** `KeptTotalsTest.withinAQuota`.
