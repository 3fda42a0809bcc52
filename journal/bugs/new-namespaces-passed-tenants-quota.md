# A tenant passed its quota without bound, through new namespaces

**Found by** the independent test of the operator's tools, as `keeper/new-namespaces-pass-tenants-quota`. The limit of 1,000 namespaces was among the project's own admissions (A76).

**How it showed.** A tenant that was over its 8 MiB stored 90 MiB more, one MiB in each new namespace, and another tenant got `FULL`. A burst through several nodes also passed the 1,000.

**Cause.** A namespace takes writes until every group has heard that it is over a quota, and each new one had that time again. Each relay counted namespaces by itself.

**Fix.** The directory's primary logs which tenants are over their quotas, and `create` then refuses a new name with `FULL`. An existing name still gets `FAILED`. The directory also does the counting.

The verdict holds each namespace's bytes, and not just a flag. With a flag, a tenant that dropped its large namespace would be refused until the next check. If any drop had cleared the flag, dropping empty namespaces would have opened the hole again.

**Cost.** One entry in the directory's log each time that a tenant passes its quota or comes back within it. It needs version 8.

**Tests.** `GuardsIT.aTenantOverItsQuotaAddsNoNamespaceUntilItDropsOne`, `GuardsIT.aBurstThroughEveryNodeStopsAtATenantsThousandNamespaces` and `TenantsTest.theDirectoryCountsATenantsNamespaces`.
