# Fitting the placement to memory

**Problem.** The planner counted groups. With six nodes 54% full in three zones, one death put a whole copy on its partner, which reached
108%, and every write got `FULL`. Larger machines got no more than the smallest.

**Options.** Only the last was built, so the others have no numbers.

1. Weights in the map, used by `Copysets` and `Shares`. That changes a stored format, and still knows nothing of uneven groups.
2. Always giving up zones in a repair. A nearly empty cluster would lose its zones for nothing.
3. Reports by gossip, and one last step of the plan, `Fitting`, that passes single replicas. No log entry changes, and a cluster under a
   tenth full sends no new message.

**Why it rests.** Each pass leaves both nodes emptier than the giver was, so the sorted list of fullnesses only falls. Zones are given up
at 85% and taken back at 75%. `FittingTest` runs 100 random mixes of limits, zones and group sizes to rest, before and after a death.

Nodes report densities, not sizes: a plan follows a split at once, when the reported sizes would be twice too large.

**Costs.** Passed replicas leave their copysets, so a cluster of mixed sizes has more replica sets and more than six peers to a node. Moves
were not ordered by room [until later](bugs/repair-overfills-nodes.md). It was not timed on large clusters.
