# An upgrade overfills a node that holds small queues

**Found by** the independent test of the operator's tools: `upkeep/upgrade-overfills-with-queues`.

**Cause.** A queue has weighed more since it had leases: a group with 1,000 small ones goes from 281,286 bytes to 409,286. The trial does not look at room.

**Fix.** A queue makes its tables of leased and returned items only while it has such items, and is counted without them otherwise. It then weighs what it did in 0.4.0.
Refusing the upgrade was rejected, since that would shut out sound data.

**Cost.** A queue that hands out one item at a time makes the tables again for each.

**Tests.** `UpgradedWeightTest.smallQueuesOf040WeighNoMoreAfterAnUpgrade`.
