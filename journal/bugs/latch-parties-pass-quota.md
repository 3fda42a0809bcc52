# Named parties passed a quota without bound

**Found by** an independent test of the core, in its case `latch-parties-pass-quota`.

**How it showed.** Under a quota of 1 MiB, a latch took 345,105 named parties and 245 MiB. Another namespace's small write then got `FULL`.

**Cause.** Latches and barriers added to their rosters without reserving room, as semaphores did with [their leases](leases-pass-quota.md).

**Fix.** A new party reserves its size, under `LogRules.chargesParties`. The one that opens a latch needs none, since it frees the rest.

**Cost.** Over a quota or on a full node, a named party's first arrival is refused. Anonymous parties, and those that a barrier knows, go on.

**Tests.** `GroupNamespacesTest.overAQuotaOnlyKnownPartiesArriveUnlessTheyOpenALatch`.
