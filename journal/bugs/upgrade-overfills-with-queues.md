# An upgrade overfills a node that holds small queues

**Found by** the independent test of the operator's tools: `upkeep/upgrade-overfills-with-queues`.

**Cause.** A queue has weighed more since it had leases: a group with 1,000 small ones goes from 281,286 bytes to 409,286. The trial does not look at room.

**Still open.** No fix has been tried.

**Tests.** `UpgradedWeightTest.smallQueuesOf040WeighNoMoreAfterAnUpgrade` is expected to fail.
