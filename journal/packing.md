# Packing arrays on the wire

A level-wise forest's worker sends up to 100 MiB a level, of which 0.2% to 16% is not zero. A rough packer for int32 halved the
forest's time. This is how it became a format for every type. Timings are from a busy machine, and vary by a third.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A block's form | Dense if it is over half full | Always the shortest. A vector of bytes that is a third zero would shrink by a fifth. But adding a MiB of int32 takes 0.03 ms dense and 0.27 ms from a bitmap at 47%. |
| A block's bound | It follows from the width, and only a block at full width is scanned. | A bound on the wire. It could be false, and checking it is the same scan. |
| Signs | A narrowed block says whether it is signed. | The old rule, that one byte is unsigned and two are signed, doubles an int8 gradient. |
| What the parser demands | Only what safety and right answers need. Stored values are packed again. | Canonical bytes. Every replica would count the zeros of every dense block. |
| Off the heap | A block is copied to scratch, and every loop works on `byte[]`. | Loops for each kind of memory. The client is Java 17, with no segments, and fresh nodes compile too much already. |
| Old forms | One reader shows them all as blocks. Arrays under 64 elements keep them. | Moving them out of the protocol. Stored lists, records and deployed objects' fields hold them for ever, so clients must read them. |
| What nodes write | `Values.write` never packs. | Packing there would change the results of old log entries. |
| Sums of 8 and 16 bits | Clients send them as int64, as `numpy.sum` widens them. Packed, that costs no more bytes. | Keeping the type, which overflows at the second merge. |
| Many blocks in few bytes | The block length is part of the layout, so unlike ones never meet. | A setting for the process, under which recorded logs would not read alike. |
| `all()` above 16 MiB | It fails, and names `items()`. | Paging by itself would silently break its promise of one instant. |

A packed array equals the same array sent whole, both in `compare-and-set` and against the fingerprint of an older release's step.
Three hundred bytes can stand for 64 MiB, so whatever decodes a value in a node either refuses packed arrays or measures them first.

## Costs

In ms to pack a dense MiB of int32:

| Nonzero | 90% | 47% | 16% | 8% | 0.3% |
|---|---|---|---|---|---|
| Java, storing every element and stepping on if it is not zero | 0.10 | 0.72 | 0.70 | | 0.50 |
| Java, a word of 64 bits at a time, and `Arrays.mismatch` over long gaps | 0.11 | 0.53 | 0.29 | | 0.10 |
| NumPy, the rough packer on whole arrays, with real histograms | 0.26 | 0.37 | 0.32 | | 0.10 |
| NumPy, by blocks | 0.08 | 0.22 | 0.18 | 0.43 | 0.08 |

NumPy's `nonzero` is at its slowest just under a tenth. Padding the mask past that took 0.43 to 0.29. In Java, a loop that both counted
and took the width ran at 0.85 ns an element, so they are two loops.

Dense arrays pay for being counted. In Java, 32 KiB of doubles take up to 1 µs more, and 512 longs 0.4 µs in place of 0.2. Those
longs were already cut to bytes, so they gained nothing. In Python a dense array of one block takes about 3 µs more each way.

## What the forest waits for now

Of a worker's 9 s on a million rows, 3.3 are its own arithmetic, 0.33 packing and 0.26 reading totals. The rest is waiting for nodes
that share its cores. Over five runs on one cluster, the forest took 16.5, 11.4, 12.7, 9.2 and 7.4 s, the nodes 78, 29, 28, 17 and 10
CPU-seconds, and their optimizing compiler 33, 12, 11, 6 and 2.5 of those. The guess that the client would be next was wrong.

| On fresh nodes | Compiler's CPU-seconds | Forest, s |
|---|---|---|
| As it is | 22 to 27 | 13.3, 12.3, 13.9, 14.0 |
| Compiler threads at the lowest priority | 22 | 13.5 |
| `-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=20000 -XX:Tier4CompileThreshold=150000` | 4 to 5 | 9.1, 11.9, 13.2, 11.6 |

The thresholds were not taken. In one noisy pair of runs they cut a fresh cluster's first rounds from 452 ms to 286, but the next
ones took 200 in place of 124, and the median of `mix` was 41 ms in place of 5. That wants repeating on a quiet machine.

## Planted bugs

| Bug | Failing cases of `PackedArrayTest` | A failing seed |
|---|---|---|
| A signed block's width ignores the sign bit | 9 | 2 |
| A double of -0.0 is left out | 3 | 6 |
| A bitmap's count is not checked | 9 | Not run |
