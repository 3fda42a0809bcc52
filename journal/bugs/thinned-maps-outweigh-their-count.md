# A thinned map took over twice the memory that was counted

**Found by** the independent test of memory and disks, as a lead (`room/lib/thin.py`).

**How it showed.** Maps from which 15 keys of every 16 had been removed took 164 MB, and were counted as 71. Nodes of 256 MiB crawled, though none died.

**Cause.** `KeyTree` dropped only empty nodes, so a key could have a node, two arrays and a key in the branch above to itself.

**Fix.** A node with under 12 entries is joined with its neighbour, and the two are split again if they are too many. No count changes, so old logs apply as before.

**Cost.** About one removal in ten copies two nodes.

**Tests.** `KeyTreeTest`.
