# A zone that was cut off kept its workers

**How it showed.** Two of six nodes were cut off from the others, but not from the workers. No round ended while the cut lasted, and `/ready` passed.

**Cause.** `Router` sends clients away only if no replica of a group answers. The replica on the same side kept answering that there was no primary.

**Fix.** `CutOff` holds once most of a node's replicas have had no primary, and no majority in reach, for half an election timeout. The node then
sends all its clients away at once. The longest round in a cut of 20 s took 0.8 s, in one run.

**Not taken.** The same test for each group would send every client of every node round the cluster while one group is down.

**What was left.** A zone that hears its primaries but cannot send to them is [now fixed](mute-zone-keeps-its-clients.md) too.
A node with no replicas now goes by the directory, as `NoReplicasStoriesTest` shows.

**Tests.** `CutOffZoneStoriesTest`, whose first story fails if the node does not shed.
