# What bulk costs outside the relays

A round of 6,000 workers with 256 KiB spent 470 ms of CPU in links, 430 in logs and 730 in node threads, and small calls beside it had a p99 of 107 ms.

*Quiet* figures are from `bench round` on three nodes of four cores, with the load on 16 others. *Busy* ones have 3,000 workers on 16 cores of a loaded machine.
Settings took turns round by round within one run, 8 to 30 rounds each, apart from the JVM's flags, which had one run each.

## Kept

| Change | Measured |
|---|---|
| Bulk goes straight between the heap and sockets, and a frame is copied once for the log | Quiet: links 410-450 ms a round, logs 335-365. The earlier figures are from another sitting. Two thirds of a link's time is now in the kernel. |
| `sendfile` for a result that many get, which was in doubt | Quiet: without it, rounds of 691 ms against 653, and relays 4,300 against 3,900. Three more runs agreed. |
| `GCTimeRatio=1` | Busy: 1,206 to 896 ms. Quiet at 1 MiB, in two sittings and with `MinHeapFreeRatio=15` too: 7.5 to 3.3 GiB a node, and the collector's CPU from 5,000 to 1,700 ms a round. `mix`: 2.5 to 1.5 GiB, with as many pauses. |

Totals that are alive at a pause are promoted. If that touches new pages, the pause takes 60 ms and not 7. G1 answers long pauses by growing the heap, so it never
reuses a page. A run may escape this loop: a quiet one at 256 KiB did, with 670 ms, against 711 with the flag.

## What gave nothing

| Tried | Result |
|---|---|
| The node thread naps for 0.3 or 1 ms after each turn | Its CPU fell by up to a fifth, and the round not at all. |
| Short time slices for the node and log threads; a lower priority for all others | Busy: no change in small calls' latency. |
| A log buffer of 4 MiB in huge pages (81c91517) | Bare writes of 12 MiB took 15-21 ms against 19-41 on the busy machine. Quiet: a round of 32 KiB took 133 ms against 135. |
| Four writes in flight; `fallocate` | No clear gain in bare writes. |
| A log window that stays wide beside small calls | Quiet: a round of 739 ms against 817, but the p90 of small writes doubled. |

## Small calls beside the round

The target is a p99 of 25 ms. A probe with connections of its own shows where the time goes. This is one quiet run at 20,000 calls a second:

| Call | p50 | p99 |
|---|---|---|
| A ping, which the relay answers | 1 | 13 |
| One that the node thread answers | 2 | 28 |
| A read | 6 | 40 |
| A write | 12 | 49 |
| Reads and writes on the workers' own connections | 19 | 138 |

So two things stand in the way. The nodes' cores are nearly full, and each pauses for about 14 ms twice a second. And the benchmark's calls wait behind
results and merges in the sockets and the generator's threads, each of which serves 375 workers. Three changes went after the second:

| | p99 in two quiet runs |
|---|---|
| None | 162; not run |
| A home invites fewer senders at once | 114; 101 |
| And a client's thread reads long results for only 2 ms at a time | 86; 84 |
| Fewer senders, and a relay keeps only 4 MiB of results unanswered | 84, with the client's change too; 72 |

None was kept. Each run's host withheld some CPU, and none came near the target. The first would slow distant senders, the second helps only a process with hundreds of
workers, and the third made rounds up to 4% longer.

## Against release 0.4.0

Quiet, on fresh nodes, in one run each. Medians in ms, old then new. An allgather has four parties, with a quarter each.

| | Map put | Get | Queue put | Take | Allgather |
|---|---|---|---|---|---|
| Java, 128 KiB | 2.8, 3.0 | 1.9, 1.9 | 2.0, 2.7 | 1.4, 3.6 | 3.9, 3.7 |
| Java, 1 MiB | 19, 7.4 | 4.9, 3.6 | 8.3, 7.5 | 7.5, 4.9 | 14, 12 |
| Java, 8 MiB | 158, 42 | 24, 16 | 132, 41 | 45, 30 | 248, 69 |
| Java, 63 MiB | 768, 249 | 567, 304 | 858, 295 | 539, 160 | 1,118, 561 |
| Python, 1 MiB | 7.0, 6.8 | 3.3, 2.2 | 6.8, 6.4 | 4.2, 4.8 | 14, 13 |
| Python, 8 MiB | 39, 34 | 17, 14 | 38, 27 | 23, 18 | 81, 58 |
| Python, 63 MiB | 354, 296 | 171, 171 | 337, 280 | 181, 164 | 649, 634 |

The old release's Java rows ran first, on memory that the host had yet to supply, so Python's are the fairer ones. A Java take is about one commit slower even for an empty item.
Small calls beside 32 streams of 1 MiB merges had a p99 of 14.9 ms at 794 MB/s, against 17.6 at 581.

Calls of 64 MiB caused no election there. On fresh nodes of one core each they did in two of five runs, and in three of five with the old release.
