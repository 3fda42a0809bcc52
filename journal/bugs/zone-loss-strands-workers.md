# A zone's loss stranded a ninth of the workers

**Found by** the independent test of large clusters: `wide/zone-loss-strands-workers`.

**How it showed.** On 24 or 48 nodes, 13 to 21 of 120 workers knew no living node, though every group served.

**Cause.** A welcome listed eight nodes at even steps through the ids. With three zones in turn and a step of 3 or 6, all eight were in one zone.

**Fix.** The steps go through the nodes in the order of their zones, so each zone has its share. If one zone is so large that it still has all
eight, one is replaced by a node of another.

**Tests.** `ListedNodesTest` tries every size from 3 to 200, with zones in turn, in runs, at random and lopsided.
