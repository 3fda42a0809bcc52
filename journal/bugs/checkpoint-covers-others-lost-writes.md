# A checkpoint can cover the lost writes of other workers' tasks

**Found by** reading the manual, which admits it (A6). **It is open.**

**How it shows.** Another worker does a set's only task, which adds to a counter. A named worker hears that the set is done. All three nodes of the counter's group then go back to snapshots, and the named worker's checkpoint is saved.
It takes a group that shares no node with the set's. In a cluster of seven, where they shared two, the old disks were noticed and nothing was served. When every group went back, the worker noticed through the set's group.

**Cause.** A checkpoint checks the groups that the worker's results came from. The news that a set is done comes from the set's group, and from those that the worker's own call touched.

**What was tried.** The home added to that news the latest era and index that it had seen of every group. That took ten lines.

| The other worker's home | Before | With it |
|---|---|---|
| The same node | Saved | Refused |
| Another node | Saved | Saved |

It was not kept. In a large cluster nearly all writes go through other homes, and it makes every checkpoint wait for groups that its run never used, which the manual promises that it does not.
Reading the groups when the set is done would miss every loss before that moment.

**What a fix needs.** The set must keep, for each group, the era and index at which its writes were applied, from batches and from waves, and give them with each form of the news, including `await`.
That puts eras into replicated state, [which they were kept out of](../eras.md): a restore must then clear them, or it would close a sound namespace. That was not built.

**Test.** `OthersLostWritesTest.noCheckpointCoversThem` is expected to fail.
