# Repair filled nodes that had no room

**Found** by reading, when [placement was fitted to memory](../fitting-memory.md).

**How it showed.** Four nodes held 83% of their limits. One died, the others were given 110%, and all their groups refused growth. Even under a plan that fitted,
a node could receive before it had given.

**Cause.** `Moves` counted moves, and never bytes.

**Fix.** A move starts only if its receivers stay within their limits, or no fuller than one of the group's present nodes. Without the second clause, a node of a full cluster
could not be replaced. When no move can start and none is under way, the first of these that applies is done:

1. A repair goes to any node with room, whatever the plan said.
2. One move starts regardless, if the plan fits once all have moved, or if it belongs to a drain.
3. Groups with all their replicas stay where they are. The others wait for a new node or for less data, and the directory's primary logs a warning.

**What failed.** Leaving every move waiting, and refitting meanwhile, left some overfull clusters unsettled for good.

**Cost.** A group that fits nowhere runs on two replicas, and the cluster is not healthy meanwhile. Nor are primaries balanced or groups refitted then.

**No headroom, on purpose.** The independent test of links saw a repair leave the survivors 95 to 98% full, which `status` calls full. That is no bug. The alternative is to leave
confirmed data on two replicas so that new data can be taken, and the new data would soon use up that room as well. A refusal loses nothing, and `status` says what to do.

**Tests.** `FittingTest`. Its random mixes used to require every repair to end, even where that took nodes far past their limits. They now require that
no node is overfilled, and that a group is left only if no node has room for it.
