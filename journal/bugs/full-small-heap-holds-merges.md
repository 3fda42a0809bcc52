# Large merges into a full small heap miss their deadlines (C10, open)

**Found by** the [check of the store](../checking-the-store.md), whose two runs never finished.

**How it shows.** 48 workers keep merging 2 MiB each, with a deadline of 25 s, into heaps of 256 MiB that are 99% full. The machine's 32 cores had a load of 100 to 145. Each figure is one run of 20 or 30 s.

| Nodes | Merges | 0.5.0: calls, longest | This release |
|---|---|---|---|
| Three | Integers into a new key that all share | 136, 18.6 s | 215, 11.8 s |
| Three | Floats into old keys | 149, 18.2 s | 210, 12.4 s |
| Three, at most a third full | The same | | 1,199, 3.7 s |
| One | Integers into a new key | 183, 19.8 s | 218, 18.0 s |
| One, confined to one busy core | The same | 195, 18.7 s | 194, 20.6 s |
| One, confined to one busy core | Floats into old keys | 142, of which 8 got `NO_ANSWER` at 25 s | 177, 23.8 s |

All other calls in the full heaps got `FULL`. Every run ended, and no node died. So it repeats on 0.5.0, and nothing has fixed it: this release came within 1.2 s of the deadline.

**Cause.** It is `HeapMemory`, and not the division of room, as we had guessed. A full node holds 126 MiB after a collection, and the total is 160 MiB. A few calls' garbage fills that gap, and then
calls trickle in until the next full collection, for which a tenth of the time is allowed. The longer a collection takes, the fewer calls a second come in, and 48 writers queue for them.

| Weighed, and not built | Why |
|---|---|
| Refuse by size at the door of a full node | Merges into keys that exist add nothing, and must succeed. 553 did in one run. |
| A shorter gap after a shorter call | It lets the heap rise by about 24 MiB, where [the margin is thin](buffers-together-kill-node.md), and only moves the number of writers at which deadlines pass. |

**Two attempts, neither kept.** The collector's log shows that all of the garbage is long arrays, which G1 frees in a young collection too: in 3 to 10 ms, against 70 for a full one.
But such a load never fills eden, and the JVM has no call for a young collection. So `HeapMemory` filled eden with garbage, and collected in full only if that left the heap past its total.
We also saw that a refused sender keeps no place in a line, so the longest wait is about three times the mean. So `Inlets` reviewed those that had been served last.

Each figure is one run of 15 s, with 48 workers that merge floats into one full node. They shared three cores of a machine with a load of 110 to 290, at times with other tests.

| Build | Calls | Longest, s |
|---|---|---|
| Unchanged | 135, 136, 142, 133 | 16.9, 14.2, 17.3, 16.8 |
| Young collections, for a tenth of the time | 167 | 9.9 |
| The same, for half of the time | 174 | 10.6 |
| That, and reviews in turn | 169, 185 | 7.4, 7.1 |
| Reviews in turn alone | 120, 125 | 11.6, 13.9 |
| Both changes, on a node that is a third full | 532 | 4.8 |

Young collections took the place of nearly all full ones (1 or 2 against 33), but let in only a quarter more calls. We think that the next bound is the room above the data, which holds about three calls in flight.
Filling eden also drove the heap to 255 of 256 MiB, and every other such collection failed to evacuate. No node died, but that is too near the edge for a change that only doubles the number of writers at which deadlines pass.
Reviews in turn gain little alone, perhaps because a sender that has just been answered asks again before the next review.

A fix must make a long call take less heap while it is in flight, and should keep refused senders in a true line.

**Test.** `HeapMemoryTest.fortyEightMergesEnterAFullHeapWithinTheirDeadline` is expected to fail. It is a model, in which only full collections free garbage.
