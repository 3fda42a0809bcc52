# What stands between the round and its limits

R9 and R10 had had few attempts, and seemed worse than in earlier releases. They are no worse than in 0.4.0. Looking for their causes found two faults of large rounds.
**Both are fixed, but no median moved, and every target that was missed still is.** Three small shapes are also [slower than in 0.4.0](#against-release-040).

*Quiet* figures have 6,000 workers on 16 cores and three nodes of four, on a machine that ran nothing else. *Busy* ones have 3,000 workers unless they say otherwise, and nodes of two or
three cores with no ahead-of-time cache. They had twelve cores to themselves, but shared the disk and the memory. Times are in ms.

## Each target

| Target; figure | What the profiles show | Tried |
|---|---|---|
| R1: 34; 64 | The nodes' CPU alone fills their cores for over 40. Relays have three fifths of it, and over half of theirs is the kernel's. Totals then take 25 while most cores are idle. | [Lists](lists.md), [rows](rows.md), [crowds](crowds.md), [13 switches](pace-of-a-small-round.md), [12 more](end-of-a-round.md) |
| R2: 75; 129 | No total can leave before the last merges. They then take 40, of which 26 go in logging 12 MB on each node and applying it. [Logs in memory](cohorts.md) gain nothing. Relays have half of the CPU, and adding a twelfth. | [Pledges](pledges.md), [wider windows](end-of-a-round.md), [the log's buffer](bulk-cpu.md) |
| R3: 490; 656-671 | CPU: 5,800 to 6,400 fill twelve cores for 500. [No part has over a seventh](#profiles), and adding is bound by memory. | [Key by key, and vector loops](large-rounds.md), [copies](bulk-cpu.md), [snapshots](#a-snapshot-made-the-next-round-copy-the-state) |
| R4: 1,900; 2,982-3,242 | The same: 28,000 fill them for 2,300. | The same |
| R5: 1.5 and 1.2 times the floor; 2.8 and 1.8 | At 4 KiB the relays alone take 1.6 times the floor's CPU, and replicating adds 0.9. The client's excess is the first touch of some fifty cold objects. | [Rows](rows.md), [crowds](crowds.md), [lending](lending.md), [a lean client](lean-client.md) |
| R6, R7: 1.5 times; met where measured | Busy, at 32 KiB with logs in memory, two runs each: doubles 129 and 130, longs 102 and 85, and with reruns 190 and 195. A rerun replays up to 20 rounds in a row. Tasks, and TLS above 4 KiB, have no ratio from one sitting. | [Reruns' cohorts and TLS](rows.md), [tasks](end-of-a-round.md#tasks), [other types](pledges.md#other-types-and-shapes) |
| R8: 1.3 times as fast as 0.4.0; 1.0-1.2 | Each merge must be logged before its worker goes on, so a round has 1,000 totals for 256. [Carrying them](#profiles) fills the cores. | [Holding piles](pace-of-a-small-round.md#calls-made-one-by-one), [fewer and larger batches](pledges.md#what-gave-nothing) |
| R9: 15; 37-41 | [Three commits in a row, and then a write to each worker](#uneven-arrivals). | [Cohorts](cohorts.md), [one record for an opening](crowds.md), [the order of writes](pace-of-a-small-round.md) |
| R10: 25; 75-104 | The cores are nearly full, and each node pauses for about 10 once or twice a second. A write on [a connection of its own](bulk-cpu.md#small-calls-beside-the-round) has half the p99. The rest is spent behind the workers' own bulk. | [Fewer senders and results](bulk-cpu.md), [turns at the log](turns-on-link-and-log.md), [turns in the client](#small-calls-beside-the-round) |

## Against release 0.4.0

The releases took turns on the busy machine, each with its own client.

| | 0.4.0 | Now |
|---|---|---|
| R9 | 49; 46 | 40; 44 |
| R10, with 10,000 calls a second | 237; 529 | 165; 176 |

`bench/Shapes.java` has shapes that nothing was tuned to. These are its last three of four runs on the same nodes, with 600 workers and logs in memory.

| | 0.4.0 | Now |
|---|---|---|
| 32 KiB of doubles | 55, 46, 50 | 53, 54, 46 |
| Of longs | 38, 31, 31 | 33, 30, 27 |
| Of float32 | 46, 39, 35 | 38, 34, 33 |
| Chains that differ, 32 KiB | 70, 63, 62 | 60, 52, 43 |
| The same with 4 KiB | 26, 19, 21 | 25, 23, 21 |
| Pauses of up to 50, 32 KiB | 68, 64, 64 | **77, 67, 67** |
| The same with 4 KiB | 60, 59, 58 | 57, 58, 59 |
| `bench round` over TLS, 32 KiB | 117, 97, 100 | 97, 90, 87 |
| Python, 16 workers: a round of 4 KiB | 13, 15, 19 | 12, 23, 13 |
| Of 32 KiB | 15, 18, 20 | 15, 26, 18 |
| Of 1 MiB | 176, 151, 146 | 76, 105, 71 |
| Tasks of 32 KiB | 18, 23, 25 | **24, 47,** 24 |
| An allreduce of 4 KiB | 3.8, 4.3, 6.1 | **7.2, 8.5,** 4.5 |
| Of 1 MiB | 34, 40, 33 | 26, 36, 19 |

The rows from TLS on are the first three runs on fresh nodes. Python's small allreduces and tasks lost two of those. In Java, one shape is about 4% slower. The likely cause, which was not checked, is that large piles now wait longer for the last workers.

**With logs on the disk, three shapes were slower than in 0.4.0, and that is not fixed.** These runs alternated on fresh nodes, while other programs used the same cores and disk.

| | 0.4.0 | Now | The guess, which no profile has checked |
|---|---|---|---|
| Python's tasks of 32 KiB | 79, 43, 35, 34, 30, 32 | 98, 48, 44, 49, 43, 37 | A [wave](waves.md) adds a commit. |
| Its allreduce of 4 KiB | 21, 10, 8.7, 7.7, 8.8, 7.2 | 21, 11, 12, 9.5, 9.2, 10 | It is [slower until the nodes are warm](pledges.md). |
| Chains that differ, 4 KiB | 48, 33, 34, 30 | 52, 43, 42, 42 | A pile that no cohort holds waits for its key's last one. |

In those runs, doubles and differing chains of 32 KiB were faster, and the other shapes were level. One earlier pair, with a fresh cluster for each release, had those two about twice as slow, which did not recur.

The Python shapes ran again on ten cores of their own, with `muster tune`, twice on each of three clusters. Tasks took 29-35 and then 20-23, against 0.4.0's 28-31 and 17-20,
so they are up to a sixth slower. The allreduce took 3.3-4.7 against 2.6-4.0.

## A snapshot made the next round copy the state

At 256 KiB, nodes were paused for a tenth of the time, and often half of the young space survived a pause. A snapshot marked each sum of several parts as shared when it
began to write it, and nothing took the mark off. So the next merge copied the sum, and the collector copied it again. It is now shared only if a call changes it meanwhile.

| For each node, over a whole run | Before | After |
|---|---|---|
| Busy, 256 KiB, one run each: pauses; those over 30; heap in use at the end | 5,100-5,400; 62-72; 2.5-2.7 GiB | 1,900-2,500; 18-20; 1.1-1.4 GiB |
| Its round; the slowest | 952; 1,701 | 985; 1,432 |
| Quiet, 256 KiB: the round | 854, 639, 674 | 656, 671, 662 |
| Quiet, 1 MiB, with `G1ExpandByPercentOfAvailable=0` too: pauses | 2,400-2,700, 810-910, 930-1,050 | 620-690 in all three |
| Its round | 3,781, 3,070, 2,943 | 3,172, 3,242, 2,982 |

A pause is long only where it touches memory that the host has yet to supply, at about 1.5 ms for each MiB. The quiet machine's first run did, and its later ones did not.
`PackedSumsTest` fails both if the sum is always shared and if it never is.

| The collector's flags, before that fix: busy, one run each | Pauses | Committed GiB |
|---|---|---|
| As they are | 2,600-2,800 | 12-13 |
| Regions of 1 MiB, so that totals are never copied | 4,000-4,100 | 12 |
| `G1ExpandByPercentOfAvailable=0` | 1,700-1,900 | 2.4 |
| A fixed young space of 384 MiB | 940-1,340 | 2-3 |
| That, and tenuring after three pauses | 2,100-2,500 | 4-5 |

None was kept. The fixed young space [lengthens the worst pause](collector.md#pauses). The other gain needs an experimental flag, and three noisy pairs of `mix` could not show that it costs nothing.

## A short pause cost a large round seconds

One busy round of 1 MiB took 14 s, where the median was 3. Its profile was full of copies of calls. The collectors' logs had pauses of 320 to 600, and a client leaves a silent node after 340.
A worker that moves sends its chain again, and its first copy can spoil a total. Each copy also gets a pile of its own, which fills more fresh memory and so brings the next long pause.

Both clients now give a node 1.8 s while they have a bulk call, as they already did for a node with no stand-in. **So a node that stays silent costs those calls 1.5 s more.** One whose process dies closes its
connections, and is left at once. In these busy runs, two nodes were each stopped once for 600:

| | Before | After |
|---|---|---|
| 1,500 workers of 1 MiB, usually 1,450: the two slowest rounds after the first | 3,547 and 2,893; 4,421 and 3,244 | 1,816 and 1,626; 2,088 and 1,967 |
| Members sent back | 293; 139 | 0; 0 |
| 256 KiB, usually 1,100: the same | 3,070 and 2,591 | 1,724 and 1,675 |
| Members sent back | 1,327 | 0 |

A longer pause still costs the whole recovery. Probing a copy before it gets a pile would make that cheaper, and was not tried.

## Profiles

Each is one busy run under async-profiler, in percent of the nodes' CPU.

| | 256 KiB | 32 KiB, one call at a time, by named workers |
|---|---|---|
| Relays; of which adding; writing to workers | 42; 14; 7 | 33; 5; 13 |
| Node threads | 15 | 25 |
| Bulk links; logs | 8; 7 | 9; 9 |
| Adders; followers | 6; 4 | 5; 10 |
| Snapshots' files; the collector | 2; 2 | 3; 1 |
| The compiler, from 15 s after the start | 11 | 3 |

By itself, the loop of the exact sum takes 0.31 ns an element in the cache, and 1.75 over 256 MiB of piles. Touching a page's lines first gave 2.0 to 2.5, and touching the next page 1.8.

## Uneven arrivals

This is the median round of a traced busy run, with arrivals spread over a second. No timer runs in it. The earlier workers' totals have gone ahead, so each home has only 170 KB left.

| From the last arrival | |
|---|---|
| The last home sends its totals | 2.6 |
| They are applied | 4.7 |
| The arrivals are applied, and the barrier opens | 7.7 |
| The reads are applied | 9 to 12 |
| Two nodes have written their last release; the third | 20; 30 |
| The generator, on three cores, has read the last | 50 |

A release takes its relay about 16 µs, mostly in the kernel. So 6,000 on nine relays need 11 ms after those commits, and this design cannot get under about 20. The quiet
figure, of 37 to 41, was not traced. At one round a second, its generator was still cold.

## Small calls beside the round

Quiet, at 20,000 calls a second. The four settings took turns on the same nodes, three times. There was no election, and rounds took 674 to 725 with each.

| | Median | p99 |
|---|---|---|
| As it is | 16.1, 14.6, 13.5 | 94, 104, 75 |
| A home invites senders for 6 ms of its link, not 100 | 13.8, 12.6, 13.2 | 120, 87, 94 |
| A client's thread puts bulk in line after 2 MB, and serves other sockets first | 12.2, 12.2, 11.6 | 76, 75, 82 |
| Both | 11.0, 10.8, 10.5 | 77, 60, 71 |

Neither was kept. The second takes some 60 lines, helps only a process with hundreds of workers, and leaves the p99 at three times the target.
