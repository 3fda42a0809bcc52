# A failover gave leases and wait limits their time back

**Found by** the independent check of a record of requests.

**How it showed.** A third of the leases of 40 s lasted 76 s, and a third of the takes with a limit ended as unknown.

**Cause, fix, cost and test** are those of [times to live](ttl-restarts-with-primary.md).

**Case.** `record/failover-restarts-leases-and-limits`.
