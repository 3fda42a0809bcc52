# Buffers that are each within their bound can together kill a small node

This bug is still open.

**Found by** adding up the bounds for a heap of 256 MiB. Data and its reserves take 124 MiB, which leaves 132.

| Use | MiB |
|---|---|
| Clients' frames that are arriving | 32 |
| Calls in relays | 52 |
| Replies that wait for relays | 50 |
| Totals of merges, tasks and junctions | 33 |
| Calls that primaries and followers have yet to apply | 26 |
| Kept logs, and snapshots' old values | 65 |
| Unsynced entries | 64 |
| Peers' packets that are arriving | 32 |
| The Redis port | 96 |
| All | 450 |

Some of these hold the same arrays. Each is a bound for the whole node, so they are the same among 3 nodes and 48, where each busy link can also keep an array
of up to 1 MiB. Send queues lie in direct memory, which [has one total](send-queues-have-no-total.md). Only three nodes were tried.

**How it showed.** The nodes held 90 MiB. Values of 8 MB were set and read through both ports of one, beside merges, by 16 clients of each kind. That node
died in both runs. Its heap held about twenty copies in a dozen places. Either port's writers alone left it alive.

**What was tried.** Half of the copies were Redis commands, which are now [held within a total](redis-writers-kill-small-node.md). A primary also kept its last eight results
whatever their size, and now keeps only what fits in two [units](../../docs/architecture.md#overload). The nodes then outlived one run of that load, and in a second, another node died.
We added waiting contributions, small writes and a disk that hangs, for one run each:

| Heap, MiB | Data, MiB | Values, MB | Nodes that died |
|---|---|---|---|
| 256 | 100 | 0.53 | 0 |
| 256 | 100 | 4 | 0 |
| 256 | 100 | 8 | 1 |
| 256 | 80 | 11 | 2 |
| 512 | 215 | 11 | 0 |

**What is left.** In those deaths the copies were spread over a dozen places. Every bound must let one item of any size through, or that item would wait for ever, and a
call passes many places. One total would have to be reserved for all of a call's copies on all its replicas before it starts, and likewise for results, or calls that
each hold a part would wait for each other. That was not built.

**Test.** `HeapBoundsTest`, which is expected to fail. It checks the sum, and not the death.
