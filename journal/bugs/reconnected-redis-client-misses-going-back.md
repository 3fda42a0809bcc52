# A Redis client that reconnected missed that its group had gone back

**Found by** the independent test of the core (`groups/reconnected-redis-client-misses-going-back`).

**How it showed.** A client that had been given 1 to 25 connected again to the same node, and got 6.

**Cause.** Each relay thread kept its own evidence, and only for its last 64 namespaces.

**Fix.** A node's relays share one `WitnessedEras`. Past 64 namespaces it asks whether old ones still take calls, and forgets only those that do not.

**Cost.** Each Redis reply takes a lock that the node's relays share, which was not timed. The evidence takes about 200 bytes for each group that each live namespace has used through the port.

**Tests.** `EraStoriesTest.allOfANodesRelaysKnowWhatOneHasSeenHoweverManyNamespacesCameSince`.
