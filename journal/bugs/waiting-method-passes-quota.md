# A deployed method that waits could pass a quota

**Found by** a review of the code for the causes of the other crashes.

**How it showed.** In a test of one group, such a method added 100 KB to an object in a namespace that was over its quota.

**Cause.** Such methods are let in on a full node, and their outcomes were checked only against the room of the nodes.

**Fix.** The primary also holds their outcomes to the quota. They may add 256 bytes, as on a full node, until the last step.

**Cost.** None.

**Tests.** `DeployedTypesTest.aMethodThatWaitsCannotSwellItsObjectPastAQuota`.
