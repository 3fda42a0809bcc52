# A monitor's token killed every node

**Found by** the independent test of the operator's tools, as `keeper/monitor-token-fills-the-nodes`.

**How it showed.** A named client looked a namespace up in steps. After about 210,000 calls, nodes of 256 MiB died of `OutOfMemoryError`, and died again at their restart.

**Cause.** A call on the directory was judged by its method and not by its header. Its record went into the default namespace, which no quota counts and nobody drops, and no system call was checked for room.

**Fix.** Every such record has a payer, or is not made.

- A relay makes the looks of monitors, tenants and run tokens with a call of its own, which leaves no record (`LookDesk`). So it does with a run's report that comes as a step, since repeating one changes nothing.
- A monitor's step is refused, since it asks for the same answer in a rerun and a monitor has nothing to pay with.
- A tenant's changes and its `find` may be steps, since a rerun needs the same namespace again. From version 8 the directory knows the prefixes (`Tenants`), and counts those records against an eighth of the tenant's quota.
- From version 8, anybody's step or chosen number on a system type needs room on the nodes. A `drop` may use the reserve, and an unnamed client's changes pass as before, so a `Run` still reopens on full nodes.

Refusing such headers to all but operators was simpler, but would have broken tenants' named drivers. Recording a tenant's call in its own namespace fails for `create` and `drop`, which have none before or after.

**Cost.** A tenant's count never falls, even where a floor frees chosen numbers. A tenant's listing in a step gives the present answer in a rerun.

**Tests.** `GuardsIT.noMethodOfTheSystemUnderAnyHeaderStoresMoreThanItsPayerMay` crosses roles, methods and headers. `TenantsTest` has the limit and the full node.
