# Most of a group reboots on snapshots of whole disks

**Found by** the independent test of replication and disks. **It is fixed for clients that saw the later state, and open for new ones.**

**How it showed.** Two nodes' disks were imaged, the third went down, and a counter went on to 10. The two booted from the images, the
third came back, and the counter's numbers were handed out again.

## Why a new client cannot be protected

In one run, power fails everywhere at time T and returns later. In another, the disks are imaged at T, a call is confirmed, and all the
machines boot from the images at that same later time. Every node has the same disk, an empty memory, the same clock and the same messages
in both, and so has a client that starts afterwards. A power cut must be survived without an operator, so the first run answers, and then so
does the second, without the call. The only escape is `trust-disk` after every power cut, which operators would put in a script.

## What a client that was there can do

It is the one thing that differs between the runs. Its home node sends it, ahead of replies, its own watermark and those of the two
peers that it last heard progress from. The client hands the latest bytes to each new home unread. Before that node passes on a result, it
compares them with the histories that it has accepted. If two fall short, it ends the connection. Once both count in their groups,
it says why, and the client fails every call.

| Weighed | Verdict |
|---|---|
| Refuse if one node falls short | A single old disk that was properly refilled would then end sound clients. |
| Let the node adopt the client's watermarks, and refuse its peers | It would protect new clients too, but any worker could stop the cluster with a made-up watermark. |
| End the client as soon as two fall short | Built first, and about one seed in 300 failed. Two emptied nodes accept each other, and relay calls to a sound majority that refuses them both. |
| Go by whatever process the node last accepted | Seeds 90002681 and 91004510: a node that had missed two peers' restarts took its own old news for old disks. A peer counts only if it was heard in the last 3 s, or [beside one that was](gone-back-unnoticed-with-one-down.md), and an earlier epoch ends the client only once it has answered a later question. |
| Judge when the client connects | The old folders may not have started yet, or may be strays beside a sound cluster. A result shows that they serve. |
| Compare terms and indexes | A group that has gone back uses them again. |
| Ask again for the last confirmed call, as a withdrawal | Exact for one group, and needs no new frame. But it adds a logged call to every failover, and misses readers. |

**What it misses.** The refused call may have run on the old state, so its outcome is unknown. In a cluster of three with all nodes up, a
snapshot from just before the client's last call can be missed, since the home may have heard of only one sync. In a large cluster, the nodes that
went back may not be among the three. Calls through a shortcut and Redis clients carry no watermarks.

**Cost.** About 45 bytes before each batch of replies, when the disks have moved on. It was not timed.

**Tests.** `DiskSnapshotStoriesTest`, of which `aNewClientGetsNoOldAnswer` is expected to fail, and Python's
`test_a_client_that_has_seen_later_disks_is_refused` on real nodes.

**Case.** `core/two-disk-snapshots-after-reboot`.
