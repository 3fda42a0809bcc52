# One tenant deleted the others' records, and saw their sizes

**Found by** the reading of the project's own admissions (A74 and A78).

**How it showed.** One tenant's 85 runs with long errors pushed out every other record. And `$range usage` told any tenant the bytes of all namespaces.

**Cause.** The directory did not know the tenants, so it deleted the oldest record of all. The relay passed that read on unfiltered.

**Fix.** From version 8, the tenant whose records take the most loses its oldest. The relay filters a tenant's usage by its prefix.

**Cost.** A tenant's look at a group's usage takes one more trip, to the directory.

**Tests.** `TenantsTest.theTenantWithTheMostRecordsMakesWay` and `GuardsIT.aTenantSeesOnlyItsOwnUsage`.
