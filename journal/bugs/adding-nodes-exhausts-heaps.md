# Adding nodes ran the old ones out of heap

**Found by** the independent test of large clusters.

**How it showed.** Three nodes of 256 MiB were 79% full with the entries of 26,000 departed workers. When 14 nodes joined, the old ones
died, and again at each start.

**Cause.** A split copies every client's entry and every namespace into both halves, and all groups split three times before any moved.

**Fix.** A primary proposes a split only if the copies fit its group's share of every replica's free room. The planner already went on
without splits that make no progress, so the groups move whole and split afterwards. If no move is left and there is still no room, the
primary withdraws the order, so that the cluster is healthy with fewer groups. This is a choice of what to propose, so it may read
estimates and needs no gate.

**What else was weighed.** Each half needs a client's floor, to refuse an earlier run's late calls. Remembering which slots a client has
used would spare some copies but bound nothing, and sharing entries between groups would not outlast a restart.

**Cost.** Such a cluster waits 5 s for each round of splits, moves more data, and may end less evenly spread. A log that already holds
the splits still needs the heap for them.

**Tests.** `CrowdedSplitTest`.

**Case.** `fleet/adding-nodes-exhausts-heaps`.
