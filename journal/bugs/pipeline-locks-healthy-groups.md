# A Redis pipeline kept healthy groups' keys locked while another group was stuck

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** With two of five nodes killed, 16 of 96 keys whose groups had a majority could not be read until the nodes returned.

**Cause.** A wave's decision lies in the group of its first key, and no lock may end without it.

**Fix.** A wave takes only keys whose groups are on the same nodes as its first, so failures of nodes stop all of them or none. In a cluster
of three that is every key.

**What else was considered.** No protocol that locks keys on different nodes can bound the wait. Take a held key between two keys of stuck
groups, and a dead caller. The later key may have been run and read, so it cannot be dropped. The earlier may never have been held, so it
cannot be run. Letting a live caller drop its locks, or run without a decision, only moves the wait: whoever finishes for a dead caller must
then hear from every key's group, and not just the first.

**Cost.** In a cluster of over three nodes, a pipeline of writes to unrelated keys takes a trip for each key, unless its connection sends
`MUSTER.ORDER KEY`. One connection to five nodes made 5,600 to 9,400 increments a second before, and 390 to 670 after (three runs each, on a
machine with a load of 19). A group that is stuck for a reason of its own, such as damage to two of its snapshots, can still hold locks in
its neighbours.

**Tests.** `RedisPortIT.aPipelineLocksNoKeyThatIsOnOtherNodesThanItsFirst`.

**Case.** `doors/pipeline-locks-healthy-groups`.
