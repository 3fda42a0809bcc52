# Large bytes between a proposal and three disks

Unless stated, figures are from `bench round` with 1,000 workers of 256 KiB of doubles, with three nodes and the load on the same
8 cores of a busy machine. Each is one run. Round times there varied by a factor of two for one build, so only counts are compared.

## Who owns a payload

An entry is held at once by the log's ring, the log writer, two links, the applier and the state. With counted references off the heap,
one missed count would be a wrong total, so that was not built. A payload is a list of heap arrays that never change.

A large run was copied into its entry, out of each follower's packet, and into pieces and back. Now an entry points to the bytes where
they arrived, unless they fill under two thirds of that array. Bulk gets a packet to itself so that they do. Only a follower copies a run of
over 2 MiB, once, to join it. `Frame` and the links' attachments are gone, and snapshots' slices are cut by `Payload.cut`.

That broke the check of faulty links: a mark left the packet of its padding, and so passed a link that loses large packets.

## One line and one window

Each class of traffic has a `PacedLine`, and a node's primaries take turns in a `BulkWindow`. The leader picks the lane. `LongCalls`
stays, since it decides whether replicas can hold a call at all.

| Tried | Result |
|---|---|
| A boundary of 96 KiB | Nine stories failed, as their values of 64 KiB left the bulk lane. It stays 64 KiB. |
| A fixed window of 1, 4 or 32 MiB; 2,000 workers and 10,000 small calls a second | Small p99 of 153, 485 and 151 ms: noise hid any effect. |
| A fixed 4 MiB, beside `spread --bulk 32` | A wrong guess. Small p50 was 73 ms, against 25 with 1 MiB. |
| 1 MiB for 50 ms after a small call, and otherwise 4 (kept) | p50/p99 of 15/104 and 11/38 ms at 330 and 411 MB/s. 0.4.0, alternately: 10/49 and 10/36 at 343 and 355. |

In that last load the nodes allocate 2.9 bytes for each that they log, against 7.6 in 0.4.0. That includes the gain from piles.
`hot` on 16 connections did 961,000 and 729,000 calls a second before the new line, and 612,000 and 802,000 after, which needs a quiet machine.

## When to save

Five rounds filled the log, so every round saved the whole state. That took half of the disks' bytes, and with the copies that open
snapshots force, about 30% of allocation.

| Policy | Disk bytes for each logged | Outcome |
|---|---|---|
| Start at 64 MiB, with a limit of 512 | 2.0 | |
| Bulk weighs an eighth | 1.1 | Removed (6cc02402). One value of 1 MB that was written over and over grew the log to 1,145 MiB. |
| Bulk counts up to six times its own group's state (kept) | 1.2 | That case peaks at 275 MiB. Heaps of up to 1 GiB keep the old limit. |

Leaving new values unsaved on an idle node was dropped: a state's heap says too little about its snapshot's size.

A follower's chunks, for saves and audits, are made by the thread that applies its calls. A primary's still come from the node thread, as do any
that calls wait for, since lending the state would put its calls behind other groups' bulk.

## Direct writes

Three writers, each with `write` and `fdatasync`. The medians of three runs, as ms for a frame, and ms of CPU for a MiB:

| Frame | Cached, appending | Direct, appending | Cached, written before | Direct, written before |
|---|---|---|---|---|
| 128 KiB | 0.70; 1.58 | 0.54; 1.13 | 0.42; 0.94 | 0.33; 0.55 |
| 1 MiB | 2.18; 0.56 | 1.65; 0.20 | 1.33; 0.31 | 1.11; 0.12 |
| 4 MiB | 15.7; 1.99 | 6.75; 0.10 | 4.69; 0.28 | 4.55; 0.06 |

So the [earlier choice](log.md) is reversed. The log's thread fell from 1.9 to 0.9 ms for a MiB. The price is that a restart reads the log
from the drive, which was not timed.

## Planted bugs

| Bug | Caught by |
|---|---|
| Small entries overtake bulk | `BulkStoriesTest` |
| A run's array changes after it is logged | The simulator's check at each commit |
| The window has no bound | `PiecesStoriesTest` |
| A chunk from the other thread is lost | `PiecesStoriesTest` |
| A direct write zeroes the start of its first block | `DirectAppenderTest` |
| The log's limit for bulk is ignored, under the removed policy | At first nothing; then a tighter `BulkLogStoriesTest` |
