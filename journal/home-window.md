# One window for all that clients send in bulk

## The problem

- An attempt of over 8 MiB was staged part by part in the groups. First parts took all the room, so 48 workers finished 9 of 96 tasks of 16 MiB in 45 s.
- A frame took all its room at its first byte, and kept it while bytes trickled in. Four slow workers stopped every other large call.
- Room was offered to frozen workers in turn, for a second each.

## The design

A frame or an attempt gets a place for all its bytes, so none waits for another with half of what it needs. The place is kept only at a pace: a start within
250 ms, and the whole within a second more. A sender that is behind moves to a share for the slow. If that is full, it keeps just what has arrived, and joins
the line again: the ordinary one the first time, and the slow one after that. A client that is silent for 2.5 s leaves the line, so a frozen fleet costs one wait in all.

These were rejected on paper.

| Option | Why not |
|---|---|
| Charge each chunk as it arrives, if all the rest would still fit | Slow senders fill the window with real bytes, and then finish one at a time. Chunks must also be joined before they are parsed. |
| Hang up on a slow sender | It comes back no faster, and never finishes. |
| One frame for a whole attempt | It needs one huge array that cannot be reused, and blocks the connection meanwhile. |
| Count a connection's other frames against its attempt | A client asks for one frame at a time, so its parts could wait behind a call that waits for their room. Now the attempt falls behind and makes way. |
| Bulk frames from 64 KiB, as between nodes | The 32 KiB round's chain would need a trip to ask. A frame is bulk from three times that constant. |

Frames of up to 9 MiB are read into reused arrays. Spare ones are weak references, and so need no budget. Their gain was not measured by itself.

## Results

All on a busy machine, in one run each.

| Case | The window alone | With packing, piles and waves |
|---|---|---|
| 96 tasks of 16 MiB on 48 workers | 96 attempts, no `FULL`, 12 s | The same in 1 s, though they now pack into one frame |
| 96 workers with 12 MiB of doubles each | 20 s | 4 s |
| A merge of 2 MiB beside eight slow uploads | 0.1 s | under 0.1 s |
| The same behind 300 frozen workers | 2.2 s | 1.1 s |
| Level 11, 192 times, on 8 cores | | 3.0 s, 192 attempts, 259 MiB of log on three nodes |

## Wrong guesses

**An attempt may take an eighth of the heap.** Sums of 60 MiB killed half-full nodes of 512 MiB in both runs. With a twelfth, sums of 40 MiB killed fuller ones in both runs.
The heaps held about 450 MB of arrays. An attempt now has the bound of a call, an eleventh of what the data leaves, and no node died in eight runs near or past it.
The price is that a set whose own totals lower the bound gets `FULL` halfway: tasks of 64 MiB did, beside 200 MB of data in 1 GiB.

**The window makes `HeapMemory` and its `Inflow`s needless.** Without them `BuffersIT` passed three times, but a node died in one of four runs of a harsher copy
(52 fillers, values of 10 MB, three times the calls, through all nodes). With them none of four did. The window does not see results or peers' calls, so they stay.

**A narrower window protects small calls.** Beside 32 streams of 1 MiB merges, with three nodes on six cores, it does nothing, since a merge leaves the window once it is added.

| | Small calls' p50, p99 in ms | Bulk, MB/s |
|---|---|---|
| Release 0.4.0 | 14, 45 | 316 |
| Now | 50, 107 | 320 |
| A home's window of 1 MiB | 53, 115 | 301 |
| A log's window of one piece, not four | 30, 72 | 167 |

A disk in memory changed little. So small calls seem to wait behind logged totals.

## Planted bugs

`WindowStoriesTest` caught all eight.

| Bug | Story |
|---|---|
| `finish` does not count the parts; `part` ignores the upload's id | A worker changes homes |
| A slow sender never makes way | Slow senders, slow attempts, and a call between parts |
| A frame that is set aside loses its last byte | Slow senders |
| Silent clients stay in line | A line of frozen workers |
| A stalled sender keeps its place | Workers that stall halfway |
| A finished attempt's place is never freed | Four stories |
| `TOO_LARGE` does not abort the set | An attempt that can never fit |
