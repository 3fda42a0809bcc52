# Buffers that are each within their bound could together kill a small node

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

**What was tried first.** Half of the copies were Redis commands, which are now [held within a total](redis-writers-kill-small-node.md). A primary also kept its last eight results
whatever their size, and now keeps only what fits in two [units](../../node/README.md#overload). The nodes then outlived one run of that load, and in a second, another node died.
We added waiting contributions, small writes and a disk that hangs, for one run each:

| Heap, MiB | Data, MiB | Values, MB | Nodes that died |
|---|---|---|---|
| 256 | 100 | 0.53 | 0 |
| 256 | 100 | 4 | 0 |
| 256 | 100 | 8 | 1 |
| 256 | 80 | 11 | 2 |
| 512 | 215 | 11 | 0 |

**Cause.** Six heap dumps at such deaths held 204 to 229 MiB, and no two had the same mix. The largest shares beside the data were log entries (up to 31 MiB),
results on their way to relays (42), Redis contributions (21), chunks of snapshots behind the hanging disk (19), and the working copies of each thread. Every bound
lets one item of any size through, so smaller bounds would not have helped. A call's pieces were also one byte over 1 MiB, so each took two of the collector's regions.

**Fix.** `HeapMemory` is one total for a heap of under 512 MiB. It asks the collector what is in use, so that no copy is left out, and adds three times what it
has let in during the last 0.1 s. It is asked at the five `Inflow`s by which something long enters a heap, each of which could already wait or be asked for again.
Past five eighths of the heap, each inflow slows to a trickle, the more so the fuller the heap is. There is nothing to hold or give back, so there can be no cycle of waits. Pieces are now 1,023 KiB.

With values of 11 MB beside 80 MiB, or of 8 MB beside 100 MiB through all three nodes, nodes died in three runs of three before, and in none of five afterwards.
The margin is thin: with the whole fix, up to 223 MiB were in use after a full collection in the one run whose log was read. The collections that the nodes asked for took 26 to 196 ms on a busy machine.

**What else was considered.** Reserving all of a call's copies on all its replicas would be exact, but calls that each held a part would wait for each other. Stopping
altogether at the total would deadlock an allreduce whose waiting contributions fill the heap. Holding back peers' packets would hold up the entries behind them.

**Cost.** A small heap that is past the total runs full collections, for up to a tenth of its time. Long calls can then wait for seconds, in no order.
In one pair of runs on a busy machine, with values of 4 MB beside 85 MiB, 10 s took 62 writes and 746 reads, against 96 and 1,080 in an earlier build. This is feedback, and no
proof that the sum holds: entries and snapshots that a follower receives are measured but not held back, nor is a client that sends bulk without asking for room.

**Tests.** `BuffersIT.longWritesAndReadsOfEveryKindFitBesideTheDataOfNearlyFullNodes`, in which a node dies without the fix, and `HeapMemoryTest`. They replace
`HeapBoundsTest`, which only added up bounds.

**Since then.** `HeapMemory` has been removed, as long calls and results are now [pulled](../pulled-calls.md).
