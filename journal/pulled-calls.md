# Large calls and results move when their receiver asks

## The problem

Totals were pulled, but any other large call was pushed to its primary, refused if that was busy, and pushed again on a timer. Each try made another copy
at the home. After two seconds the home could hand it back to its client, though a copy was in the log. In one simulated run, eleven calls of 196 KB were
logged over and over, and the first answer took 110 s. Small heaps survived such floods only because `HeapMemory` forced full collections and slowed
five inflows to a trickle.

## The design

A relay sends the start of a bulk call as an offer, and repeats that twice a second. The start has the header and the fingerprint, so the primary can
answer a copy from its record, or refuse a call that its replicas could not hold, with no upload. Otherwise it pulls the call from the relay's own array,
while half of its queue is free. That needs no new pool. It answers a repeated offer as long as its log moves, and the relay then keeps the call.

A client that asks for more room than its home could ever have is told the limit, and sends only the frame's start. A call that the home lacks room
for just now is still read, since a named client's record can be found only by the fingerprint of the whole.

Results were at first left alone, as a call does ask for its result. A heap dump showed that to be wrong: at least three of the eight largest arrays on a dead node
were results. One of over 2 MiB is now named, and pulled when its home has room. Pulling from 64 KiB on would add a trip to every round's read, and was not tried.

## Floods on small heaps

`BuffersIT`'s flood, made harsher: three heaps of 256 MiB, 52 fillers, values of 10 MB, three times the calls, through all nodes. The machine was busy.

| | Runs in which a node died | Fullest heap of each run after a full collection, MiB | Seconds |
|---|---|---|---|
| Calls pulled, with `HeapMemory` | 0 of 8 | 185-215 | 24-38 |
| Without it | 1 of 8 | 206-249 | 15-30 |
| Results pulled too | 0 of 8 | 210-251 | 12-27 |
| **A Redis reply no longer copied twice** | 0 of 8 | 211-228 | 17-30 |
| The same on later code, with `GCTimeRatio=1` | 0 of 5 | 211-245 | 11-20 |

So the margin is 15 to 30 MiB less than it was. With 32 MB of ballast, the third row lost a node in all eight runs. On 16 nodes of 256 MiB, 48 workers that
each got or merged 12 MB killed none, and nor did one reader of 24 such values.

## What is left, and why

`Loans` and the narrowing of the home's window are gone, which leaves 19 pools of `Credits` where there were 20. Six are the Redis port's.

Removing `HeapMemory` was a wrong guess. After 13 clean floods, a node died in `BuffersIT` beside the whole suite, so it is back, though pulled calls do not ask it. That node's log
was not kept, and want of heap is inferred from the margins above.

| Kept | Reason |
|---|---|
| `LongCalls`, a fifth shorter | It decides whether replicas can hold a call at all, which pulling does not change. |
| `FrameCredit` for peers | A result of up to 2 MiB still comes unasked from each primary, and a junction passes on long answers that it did not ask for. |
| `FrameCredit` for clients | Frames under 192 KiB ask for no room, and 6,000 half-read ones would take a gigabyte. |
| Pieces in the log | Small calls [would wait](large-calls.md#values-of-50-mb) for the whole of a long call. |

## Planted bugs

| Bug | Caught by |
|---|---|
| A repeated offer is pulled again | `OfferedCallStoriesTest`, `SlowLogStoriesTest` |
| A primary pulls without room; it does not look for a record first | `OfferedCallStoriesTest` |
| A slow home is never passed; one home's line is emptied first; an offer that passes held rounds is taken for the whole call | At first nothing; now `OfferedCallStoriesTest` |
| A repeated offer is not answered, so the call is handed back | `SlowLogStoriesTest` |
| A home pulls all results at once; a primary does not count those that await their pulls | `LongResultStoriesTest`. The second was a real bug for a few minutes. |
| A very long result displaces a shorter one that is about to be pulled | Nothing. It would cost a second read. |

## The longest values on a full heap

One full node of 256 MiB was flooded with reads and writes of 15.9 MiB through both ports. It died in three runs of three, within 23 s. Among three nodes it died in two of four.
Each heap dump held seven or eight whole copies beside 104 MiB of data, and no two had the same mix. Most were working copies, on the node thread, the thread
for slow reads and the Redis port's at once. A Redis read holds three before `HeapMemory` is asked about its result, and so does a map's `all`.

Two small changes were tried together, and the node still died in three runs of three. One let go of the stored value before its Redis reply was built. The other had
`OfferedCalls` ask `HeapMemory` before it pulls from a peer, which cannot matter on one node and was not tried on three. Neither was kept, and the unused
`Inflow.PEERS_CALL` is gone. A cure needs replies that are lists of the stored chunks, from the object to the socket.

`LongestValuesIT` failed until [fewer copies were made](bugs/longest-values-exhaust-small-heap.md). Its node ran out of heap in six runs of six, after 1 to 29 s of the 180 that it allows. A node of 512 MiB outlived one run of 120 s.
