# A zone with a wrong MTU kept its clients

**Found by** the independent test of large clusters: `wide/zone-with-wrong-mtu-stops-job`.

**How it showed.** On 27 nodes, some of that zone's nodes passed `/ready` for good, and their clients' merges of 4 KiB missed their deadlines.

**Cause.** A node weighed all its faulty links against its proven ones, but proved only its few partners'. Sound nodes then called themselves unfit, and a bad node
with no fit peer was never to blame.

**Fix.** A node is fit if it can exchange data with a majority in half of its groups, or in the directory if it has none. A faulty link counts only if it leads to a fit peer.
One such link blames an unfit node. A fit node is blamed only if they outnumber its own side, and it tries as many other links as that takes to tell.

**Not taken.** Judging every node by its links to the directory would send trials of 64 KiB from all nodes to three.

**Tests.** `ZoneWithoutBulkStoriesTest`. In one run of the case, no call failed and none of the nine nodes passed `/ready`.
