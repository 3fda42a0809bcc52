# Measurements

[Performance](../docs/performance.md) has the current figures, and the first section here has the runs behind them. The other sections
are the pages on speed as they stood at version 0.2.0, with every sitting and footnote.

## The runs behind the current figures

The machine and the pinning are those of [Performance](../docs/performance.md#method). "The release" is 442e9e6. Each cell lists three
runs in their order, and the sides took turns.

### Rounds against the peers

These are of commit e1e646a1, under the yardstick's generator, with the claim in a trip of its own on every side. Runs measured 4 s after
8 s of warm-up, and the floor's 3 s after 4. Every check was exact. Times are in ms. A run has from about 3 to 200 rounds, so its p99 is
its slowest round or nearly so.

| Histogram | Figure | Muster | The release | JRaft | Floor |
|---|---|---|---|---|---|
| 32 KiB of doubles | Median | 144.2, 144.3, 141.7 | 357.8, 152.4, 157.7 | 358.9, 383.8, 431.5 | 48.0, 46.4, 48.7 |
| | p99 | 180, 203, 176 | 480, 201, 204 | 798, 636, 721 | 68, 72, 69 |
| 4 KiB of doubles | Median | 72.3, 70.2, 66.8 | 76.0, 66.7, 68.1 | 68.3, 72.0, 74.4 | 23.4, 20.5, 20.3 |
| | p99 | 300, 115, 112 | 176, 100, 105 | 336, 384, 349 | 42, 47, 37 |
| 4 KiB of longs | Median | 54.1, 57.9, 56.1 | 62.4, 58.3, 55.0 | 39.3, 39.8, 39.0 | 22.4, 19.5, 19.3 |
| | p99 | 79, 106, 80 | 90, 107, 76 | 53, 56, 50 | 33, 44, 43 |
| 256 KiB of doubles | Median | 1,437, 1,430, 1,516 | 2,091, 1,647, 1,644 | | 314, 294, 335 |
| | p99 | 1,501, 1,491, 1,561 | 3,599, 1,722, 1,831 | | 390, 341, 382 |
| 32 KiB of doubles, unnamed clients calling one by one | Median | 212.6, 193.7, 185.7 | | | |
| | p99 | 241, 229, 212 | | | |

The release's 357.8 was the first run on a fresh machine. At 4 KiB, Muster and the release are level: their ranges overlap.

The same sitting ran `muster bench ARGUMENTS --values double`, in this order on one fresh cluster each time. No call failed and no check
found a violation. "Release" is the median time from the last arrival to the last release. No ten-minute run was made.

| Arguments | Median round, ms | p99, ms | Release, ms | MB logged in a round |
|---|---|---|---|---|
| `allreduce --bytes 4096 --seconds 3` | 26.5, 25.5, 24.1 | 55, 48, 50 | 26.1, 24.9, 23.8 | 0.42, 0.41, 0.41 |
| `allreduce --bytes 32768 --warmup 5 --seconds 3` | 57.7, 55.7, 56.1 | 88, 77, 94 | 57.8, 55.0, 53.0 | 1.02, 1.02, 1.04 |
| `round --warmup 3 --seconds 2` | 65.9, 67.1, 63.5 | 84, 119, 83 | 42.2, 41.8, 38.7 | 5.59, 5.89, 5.57 |
| `round --spread 1000 --warmup 5 --seconds 6` | 1,010, 1,010, 1,009 | 1,016, 1,014, 1,018 | 30.3, 26.8, 27.2 | 6.79, 6.91, 7.04 |

### The mix against the release

These are of commit d4af61d3, each side under its own `bench/disrupt none mix` with the arguments shown. There was no failed or unsent call,
violation or election. Times are in ms.

| Arguments | Figure | Muster | The release |
|---|---|---|---|
| `--rate 300000 --seconds 20` | p50 | 5.7, 6.0, 5.2 | 6.5, 6.6, 4.6 |
| | p99 | 27.1, 26.7, 21.6 | 34.3, 34.5, 17.1 |
| | p99.9 | 36.6, 36.4, 35.6 | 52.8, 55.8, 30.8 |
| | Worst wait | 62, 56, 66 | 120, 102, 68 |
| `--rate 200000 --seconds 8` | p50 | 2.9, 3.2, 3.1 | |
| | p99 | 7.7, 8.6, 8.4 | |
| | p99.9 | 12.4, 12.8, 12.3 | |
| `--rate 0 --connections 48 --objects 300000 --warmup 6 --seconds 3`, with `LOAD_CPUS=24-31` | Thousand calls a second | 1,378, 1,322, 1,235 | |
| | p99 | 9.2, 9.8, 10.5 | |
| The same, with `NODE_CPUS=0-7/8-15/16-23` | Thousand calls a second | 1,288, 1,307, 1,256 | |
| | p99 | 10.3, 9.0, 9.2 | |

The host was busy: a run's cores waited 2 to 19 s in all for the host's, against 0.5 to 5 s in the rounds' longer runs above. Both sides' p99 at
300,000 is well above that of the earlier sitting below, and Muster's range lies inside the release's, so these runs show no gain.
Nodes of 8 cores gained nothing. Whether the load's 8 cores were the limit was not examined, and neither the floor nor the round was run that way.

### Rounds against the peers, earlier

These are of commit 80f58913, under the yardstick's generator, with the claim in a trip of its own on every side. Runs measured 4 s after
8 s of warm-up, and the floor's 3 s after 4. Every check was exact. Times are the median round in ms, except in the p99 column.

| Histogram | Muster | Its p99 | The release | JRaft | Floor |
|---|---|---|---|---|---|
| 32 KiB of doubles | 173.4, 144.3, 152.2 | 312, 187, 191 | 169.6, 171.2, 178.1 | 349.4, 384.3, 411.8 | 51.5, 49.9, 47.3 |
| 4 KiB of doubles | 88.9, 69.9, 73.1 | 179, 170, 130 | 85.7, 86.4, 82.4 | 75.0, 65.5, 70.5 | 26.2, 24.1, 21.1 |
| 4 KiB of longs | 70.1, 60.3, 62.3 | 99, 77, 110 | 85.3, 69.3, 67.8 | 48.1, 41.8, 37.1 | 28.1, 21.3, 19.0 |
| 256 KiB of doubles | 1,478, 1,361, 1,459 | | | | 330, 301, 360 |
| 32 KiB of doubles, unnamed clients calling one by one | 219.5, 243.9, 208.4 | | | | |

### Small calls and failover

These are of commit 5dcf9666, each side under its own `bench/disrupt` with the arguments shown. No call failed and no check found a
violation. Every run with a fault had four elections, and the others had none. Times are in ms.

| Arguments | Figure | Muster | The release |
|---|---|---|---|
| `kill mix --rate 150000 --parked 6000 --seconds 8` | Worst wait | 293.6, 287.0, 385.8 | 207.5, 195.6, 268.0 |
| | p99 | 73.3, 78.8, 145.0 | 48.1, 51.0, 72.4 |
| `silence mix --rate 150000 --parked 6000 --seconds 10` | Worst wait | 733.2, 801.8, 860.7 | 703.5, 636.9, 589.8 |
| | p99 | 391.2, 396.8, 316.7 | 309.8, 297.0, 289.3 |
| `none mix --rate 300000 --seconds 20` | p50 | 5.2, 4.2, 3.9 | 4.9, 4.2, 4.2 |
| | p99 | 23.2, 15.8, 12.2 | 17.0, 11.6, 12.0 |
| | p99.9 | 34.7, 26.7, 23.8 | 28.6, 19.7, 25.4 |
| `none hot --seconds 3` | Thousand calls a second | 508, 516, 553 | 563, 523, 516 |

Under both faults, every run's worst wait was longer than any of the release's. [The causes](failover.md#slower-than-442e9e6-and-why) were
then found, and the faults were run again at about 5c0710da, with `--seconds 3` and `7`. No call failed, and each run had four elections.

| Fault | Figure | Muster | The release |
|---|---|---|---|
| `kill` | Worst wait | 184.1, 137.0, 187.0 | 318.0, 153.1, 288.3 |
| | p99 | 66.6, 48.4, 65.1 | 182.9, 69.8, 108.6 |
| `silence` | Worst wait | 584.2, 490.0, 524.0 | 784.4, 636.9, 647.7 |
| | p99 | 328.2, 280.3, 289.8 | 369.4, 333.8, 342.5 |

The host withheld about one core during the release's first two runs, and a tenth of that otherwise. The ranges of the kills overlap, and the release's
median was 207 in the first sitting, so they show that the regression is gone, and not that a kill is now quicker.

Under the same load, `roll` had a worst wait of 62 ms at that commit. At about 97d66dd1, with tracing, it had 126 ms, and `resize` 144.
`bench/crowd --cpus 0-3/4-7/8-11` gave 0.338 cores on the nodes and 0.335 in the workers. No call failed in any of them.

`mix` at 300,000/s was not run against the release again. Its highest rate within 10 ms, and nodes of 8 cores against 4, were not measured.

### Tasks against a barrier

These are from the same sitting, with `bench/disrupt none WORKLOAD --values double --warmup 6 --seconds 3`. There was no failed call,
violation or election.

| Workload | Median round, ms | p99, ms | MB logged in a round |
|---|---|---|---|
| `round --bytes 4096` | 109.1, 88.9, 70.0 | 307, 196, 123 | 5.8, 6.1, 6.0 |
| `tasks --bytes 4096` | 95.7, 76.8, 74.2 | 136, 109, 176 | 5.3, 5.2, 5.2 |
| `round --bytes 32768` | 164.5, 166.9, 162.8 | 291, 359, 252 | 15.1, 19.1, 14.4 |
| `tasks --bytes 32768` | 315.9, 266.0, 271.9 | 397, 341, 317 | 49.3, 48.3, 49.5 |

Allreduce, rounds with spread arrivals, and small calls beside large rounds were not measured in this sitting.

## Performance

What three nodes reach on one machine, against the project's targets and other systems. [Many machines](../docs/scale.md) covers
larger clusters. Muster **misses most of its targets** for the round and several for small calls. No run had a wrong
answer or a failed call.

### Hardware and method

A virtual machine with 32 AMD EPYC cores, 125 GiB and ext4 on one virtual disk, under JDK 25. Nodes run on cores 0-3, 4-7
and 8-11, and the load on 12-27, over loopback. Whether the host honours flushes is unknown. Muster has its default
settings: three replicas, an fsync before each reply, and exactly-once calls. [Benchmarks](../testing/bench/README.md) defines the workloads.

Comparisons use the yardstick, a separate load generator, for both sides. The sides took turns, three runs each, on a fresh
cluster every time. A figure is the median, with the range in brackets; a ratio is that of the medians.

### The round

Median round in ms, with 6,000 workers, after 8 s of warm-up. JRaft is the same job written on SOFAJRaft, and the floor is an
unreplicated server with no disk. Their workers claim an index in a trip of its own, so Muster is given both that way and with the next
claim in its chain, as `bench/yardstick/MusterRound.java` does by default. The yardstick's `rounds` script makes the runs.

| Histogram | Claim in the chain | Claim apart | JRaft | Floor | Target |
|---|---|---|---|---|---|
| 32 KiB of doubles | 157 (153-176) | 159 (157-163) | 395 (381-419) | 49 (46-51) | Three times as fast as JRaft: **missed**, at 2.5 |
| 4 KiB of doubles | 65 (62-76) | 72 (67-73) | 70 (60-82) | | Twice as fast as JRaft: **missed**, at 1.1 |
| 4 KiB of longs | 51 (51-62) | 58 (56-61) | 38 (37-46) | 19 (19-22) | Within 1.5 times the floor: **missed**, at 2.7 |

The p99 is 1.2 to 1.6 times the median. Unnamed workers that make their calls one by one take 196 ms (186-209) at 32 KiB. A round of
[tasks](../docs/tasks.md) takes 109 to 119 ms, beside 59 to 66 for one with a barrier (`bench/TaskRound.java`, since replaced by `muster bench tasks`).

These are single runs, from `muster bench` unless the yardstick is named:

| Workload | Result | Target |
|---|---|---|
| The yardstick's round, 256 KiB of doubles | 1,623 ms | Three times the floor's 329: **missed** |
| `allreduce`, 4 KiB and 32 KiB of doubles | 32 and 92 ms | The floor's round: **missed** |
| `round --bytes 262144 --values double --beside 20000` | Small calls' p99 330 ms, with no election and no failure | 25 ms: **missed** |

### Throughput and latency

The rest of this page was measured on version 0.1.0, and small calls have become slower since. In three runs each of `muster bench`,
version 0.2.0 made 543,000 `hot` calls a second against 639,000, one caller's p50 was 0.60 ms against 0.46, and the p99 of `mix`
on 600,000 objects was 11.9 ms against 8.8.

6,000 callers, each with its own connection and one call or chain out, unless the row says otherwise. After 4 to 8 s of warm-up,
each is measured for 3 to 10 s.

**The machine's host is shared, and when it is calm every system runs up to twice as fast.** So there are two sittings, on two such
machines, and a target counts as met only if it held in both. The busy one is of commit e811d30; its host withheld
0.2 to 0.8 cores on average. The calm one is of 100d914. Rows marked § are of 03b5135, from an earlier busy sitting.

| Measure | Target | Busy host | Calm host | Outcome |
|---|---|---|---|---|
| `hot`, thousand calls/s | | 459 (439-591) | 1,185 (1,139-1,205) | |
| Against JRaft | 4x | 3.9x its 118 (93-122) | 7.0x its 170 (164-193) | **Just missed when busy** |
| Against echo | 0.7x | 0.52x its 879 (795-958) | 0.77x its 1,535 (1,517-1,712) | **Missed when busy** |
| `spread`, thousand calls/s | | 429 (350-527) | 1,028 (907-1,031) | |
| Against JRaft | 2.5x | 2.4x its 181 (174-198) | 2.4x its 422 (394-425) | **Missed** |
| `hot` on 16 connections, million calls/s | | 1.93 (1.93-2.02) | 4.37 (3.98-4.57) | |
| Against Aeron on 4, its best | 2x | 1.5x its 1.25 (1.00-1.59) | 1.5x its 2.97 (2.84-3.10) | **Missed** |
| One caller at the primary: p50, ms | | 0.59 (0.50-0.60) | 0.26 (0.25-0.27) | |
| Against etcd | 0.5x | 0.57x its 1.03 (1.02-1.06) | 0.505x its 0.51 (0.47-0.52) | **Missed** |
| Barrier: last arrival to last release, ms | 12 | 14.4 (13.4-15.2); JRaft 40 (39-43) | 9.5 (7.7-14.7); JRaft 34 (32-47) | **Missed when busy** |
| Barrier: rounds a second | 80 | 52 (41-55); JRaft 17 (15-20) | 82 (52-113); JRaft 23 (16-28) | **Missed when busy** |

Sittings differ more than these commits do. In four further runs each, in turn, e811d30 and 03b5135 did 558 (497-599) and 557 (496-571)
thousand `hot` calls a second, and one caller's p50 was 0.50 (0.47-0.53) and 0.48 (0.45-0.53) ms.

A lone caller keeps threads polling, and so costs the nodes 1.2 ms of
processor time a call on the calm host, against etcd's 1.3, and 2.8 ms on the busy one, against 2.3.

    bench/yardstick/compare YARDSTICK jraft hot 3 --seconds 4
    bench/yardstick/compare YARDSTICK 'echo --server-cores 0-11' hot 3 --seconds 4
    bench/yardstick/compare YARDSTICK 'jraft --set groups=3' spread 3 --seconds 4
    bench/yardstick/compare YARDSTICK 'aeron --connections 4' hot 3 --connections 16 --seconds 3
    bench/yardstick/compare YARDSTICK etcd solo 3 --seconds 3
    bench/yardstick/compare YARDSTICK jraft barrier 3 --warmup 6 --seconds 3

#### The peers

The guarantees are those that each project documents. None of these makes a retried call run exactly once, as Muster does.
The Java peers have a 6 GiB heap, touched in advance, and the parallel collector, and take few snapshots or none.

| Peer | Settings | Guarantees |
|---|---|---|
| SOFAJRaft 1.4.1 | A synced RocksDB log, with pipelining and up to 1,024 calls in an entry. Three groups for `spread`, with a connection to each from every caller. | Durable and linearizable. Its barrier would not survive a failover. |
| Aeron Cluster 1.49.3 | UDP, file sync level 1, a message for each call, threads that back off when idle | Durable and linearizable |
| etcd 3.4.16, an old release | A put for an increment, a put and a watch for the barrier; `GOGC=400` | Durable and linearizable |
| Echo server | Netty on all 12 server cores, 32 bytes each way | None: it shows what the sockets allow |

### Under a steady load

From here on, rows that name e811d30 are from the busy sitting above. The others are of commit 476e674, on an earlier busy host.
Every run has a fresh cluster and 8 s of warm-up, and each run is listed.
**A run marked † fell in a quarter of an hour when that host withheld four or five cores on average**, against
at most 0.2 otherwise. Runs marked ‡ are of 476e674's code on another machine, whose host was not watched.
`mix` is open loop over 3 million objects, timed from each call's intended send time.

| Measure, ms | Target | Reached | Outcome |
|---|---|---|---|
| `mix` at 300,000/s for 5 minutes: p99; p99.9 | 10; 25; no election | 27‡ and 75†; 51‡ and 132†; no election | **Missed** |
| The same for 10 s, e811d30: p99 | | 15, 27, 37 | |
| Its p99.9, e811d30 | | 26, 45, 61 | |
| Highest rate with a p99 of 10, for 10 s | 500,000/s | 225,000/s, at 8.7. The p99 is 34 at 400,000, and 71 and 50‡ at 500,000. | **Missed** |
| p99 at 150,000/s, alone | | 4.9, 18† | |
| Beside a stream of 1 MiB merges | 2x that | 12 (2.4x, beside 98 MB/s), 32† (1.8x) | **Missed** in one run |
| With one backup's syncs 50 ms late | 2x that | 6.3 (1.3x), 202† (11x) | **Missed** in the † run |

[Three earlier runs of five minutes](slow-calls.md), on a calmer host, had a p99 of 8.8 to 12.5 ms and a p99.9 of 19 to 27.
In turn with 476e674, [the first version](first-version.md) had a p99 of 130, 207 and 295† over 10 s, against 15, 15 and 305†.

    bench/disrupt none mix --rate 300000 --seconds 300
    bench/disrupt none mix --rate 150000 --seconds 5       # and with --bulk 1, or slow-disk for none

![Latency against load for Muster, JRaft and an echo server](latency.svg)

Each point is one run of the yardstick's `hot --rate R --seconds 3` on 6,000 connections, with fresh servers and the same warm-up.
JRaft was still catching up at 80,000 calls a second, and was not tried higher.

### Failures, memory and start-up

The worst wait is that of any caller under `mix` at 150,000/s, in ms. No call was doubled.

| Measure | Target | Reached | Outcome |
|---|---|---|---|
| Worst wait when the hot primary is killed, e811d30 | 250 | 208, 256, 276; first version, in another sitting, [about 1,300](first-version.md) | Met in one run, **missed in two** |
| The same with 6,000 parties waiting, 476e674 | 250 | 232, 238, 291‡, 703† | Met in two runs, **missed in two** |
| When it goes silent, e811d30 | 1,000 | 594, 623, 738 | Met; 476e674 **missed once**, with 1,435† |
| The same with 6,000 parties waiting, 476e674 | 1,000 | 583, 594, 993† | Met |
| In a rolling restart | 100 | 188‡, 251† | **Missed** |
| While a node joins and another leaves | 100 | 220‡, 519† | **Missed** |
| A node's live heap with 3 million objects, MB | 1,000 | 744, 745, 756; first version 754-756 | Met |
| Restart with them, until serving, s | 10 | 4.3, 4.8, 5.3†; first version 4.4, 5.0, 5.9† | Met |
| A new Java process's first result, ms, nine runs | 300 | 190† (160-203) | Met |
| The same in Python 3.11, above an empty program; a later commit, on two cores of another machine | 50 | 31 (24-44), over eight sets of nine. Without the bytecode that pip writes, 47-69 | Met |
| 1,000 new clients a second for 30 minutes | Levels off | Heap 250-260 MB from the second minute; disk 387-391 MB for the last ten | Met |
| Ten runs in a row, each dropped | Levels off | Disk 100-101 MB from the second run; heap 16 MB from the sixth | Met |

The last two rows are single runs of commit 100d914, beside other work. [The journal](failover.md#rolling-restarts) has
more rolling restarts.

    bench/disrupt kill mix --rate 150000 --seconds 4       # and with --parked 6000
    bench/disrupt silence mix --rate 150000 --seconds 7    # likewise
    bench/disrupt roll mix --rate 150000 --seconds 62
    bench/disrupt resize mix --rate 150000 --seconds 50
    bench/disrupt restart mix --rate 300000 --seconds 10 --keep
    bench/first-result                                     # against a running cluster
    bench/soak 1 churn --seconds 1800
    bench/soak 10 mix --objects 300000 --rate 50000 --workers 600 --seconds 10 --warmup 1

## Many machines

What Muster reached on separate machines, with default settings and every answer checked. No run had a wrong answer or a lost
write, and calls failed only in [one overloaded run](#a-thousand-small-machines). The latency targets were missed.

**Hardware.** Virtual machines on shared AMD EPYC hosts, with 4 GiB a core. Their speed can differ by a factor of two. Their
network is a tunnel that runs on their own cores, and under load it used about twice the CPU that Muster did. A bare TCP round trip
takes about 3 ms when idle. Beside `mix` at 300,000/s it takes 2 to 28 ms, depending on the pair, and typically 7. An fsync takes 0.3 to 1.8 ms.
A machine with 4 cores echoes about 140,000 small packets a second, and one with a single core about 16,000.

Unless stated, the load is 6,000 workers with a connection each, and `mix` has 3 million objects. A range covers all runs.

    muster bench WORKLOAD [--rate R] --cluster ADDRESSES --run NAME --part I/N --warmup 8 --seconds 10 --json

### Rounds on 48 nodes

Nodes of 4 cores, and 24 such machines for the load. The figures are medians of three runs of 2 to 5 s. Measured straight afterwards, a bare
echo of 125 connections took 2.7 to 11.6 ms, depending on the node, and moved 30 to 293 MB/s each way. A round waits for the slowest.

| Workload | Target | Reached, in ms |
|---|---|---|
| `round`, 4 KiB of longs; of doubles | 65 | **Missed:** 250-295; 297-315 |
| `round`, 64 KiB of doubles | 400 | **Missed:** 613-781 |
| `round`, 256 KiB of doubles, one run | 1,500 | **Missed:** 2,243 |
| `allreduce`, 4 KiB; 64 KiB of doubles | 35; 200 | **Missed:** 69-98; 240-287 |

The rest of this page was measured on version 0.1.0.

### Speed on 48 nodes

Nodes of 4 cores in three zones, and 32 such machines for the load, at commit 427e991. Runs measure 6 to 10 s on warm nodes, so
they do not show drift.

| | Target | Reached, three runs | With TLS, one run |
|---|---|---|---|
| `mix` at 300,000/s | p99 15 ms | **Missed:** p50 27-30 ms, p99 59-71 ms | p50 34 ms, p99 81 ms |
| `mix` at 1,000,000/s | p99 25 ms | Sustained, but **missed:** p50 80-85 ms, p99 177-202 ms | p50 92 ms, p99 203 ms |
| `hot` | 400,000/s | **Missed:** 207,000-224,000/s | 234,000/s |

The network sets these figures. A call makes three round trips, or four through a [junction](../node/README.md#large-clusters), and at
only 20,000 calls a second `mix` already has a p50 of 7 ms and a p99 of 16.

| Nodes | `mix --rate 0`, calls a second, two runs | With 2,000 workers on 20 connections for each node, one run |
|---|---|---|
| 3 | 96,000-97,000 | 302,000 |
| 12 | 168,000-169,000 | 677,000 |
| 48 | 266,000; 241,000 with TLS | 2,050,000 |

With `--rate 0` each worker waits for its answer, so the first column is 6,000 divided by the latency, not a cluster's capacity.

### Faults on 48 nodes

Each fault was made once, under `mix --parked 6000 --record` at 300,000/s from 30 machines. So 40,000 calls a second went to
one counter while 6,000 parties waited at a barrier. **131 million calls were [recorded and checked](../testing/bench/README.md#recording-every-call),
and none was wrong or failed.** The clocks' doubt was at most 17 ms. The commit is 427e991, and 36abfa8 for the last two rows.

"The primary" is the hot counter's. A partition or pause lasted 4 s. A power loss drops unsynced writes, and the node came back as
after a reboot. Between faults, each second's worst wait was mostly 100 to 300 ms. The target is 1 s.

| Fault | Worst wait |
|---|---|
| Power loss at the primary | 0.70 s |
| Power loss at the barrier's primary | 0.73 s |
| Power loss in a whole zone of 16 nodes | 0.79 s |
| Power loss on all 48, restarted after 2 s | 12.8 s: answering about 5 s after the restart, and caught up after 13 s |
| The primary is paused | 0.66 s |
| The primary is partitioned from everything; six nodes are | 0.73 s; 0.73 s |
| Nothing that the primary sends arrives; nothing reaches it | 0.70 s; 0.87 s |
| The primary's disk does 20 operations a second; its clock is an hour ahead | No change |
| 3% of the primary's packets are lost | 0.51 s |
| Growing from 36 to 48 nodes | 0.36 s. Healthy after 14 s. |
| A machine is destroyed | 0.58 s. Healthy within 7 s of its being given up (target 60 s). |

Once, with no fault made on either, a connection between two nodes stalled, and their clients waited **2.0 s**. A stall of one
connection alone is noticed only by TCP's limit of 1.5 s.

Through all of this, 6,000 more workers on two machines trained the forest on the Letter Recognition data 15 times in a row. Each model
was identical to one process's.

### A thousand small machines

850 nodes and 150 load machines, all of one core, at commit 177f4c8. One run each.

| | Target | Reached |
|---|---|---|
| Forming | 2 minutes | Healthy 19 s after the first node was started |
| An idle node, 25 to 35 s after its start | 3% of its core | 2.0% at the median, 2.5% at the 90th percentile, and 4.8% at most |
| `mix --record` at 300,000/s, while five nodes die, the hot primary among them | Right | 26 million calls, none wrong or failed. p50 42 ms, p99 588 ms, worst 1.6 s |
| `spread --even`: calls a second for each node, against 48 such nodes | 0.7x | **Missed:** 1,020 against 1,920 (0.53x) with 125 workers a node; 2,500 against 6,250 (0.40x) with 500 |
| `round` | | 309 ms |

`spread` had four connections for each node, and reached 2.1 million calls a second in all. Its 48 nodes were other machines, at commit 427e991.

With 150 nodes and 50 load machines, `mix` at 100,000/s was right while three nodes died: 15.6 million calls, and a worst wait of 1.5 s.
**At 300,000/s they were overloaded:** 1.8 million of 27.7 million calls passed their deadline of 60 s, though none was wrong. That run was before
links were paced by the number of cores. An idle node there used about 8% of its core late in its first minute, while the JVM
compiled and replicas first compared digests, and 1.0% once warm.

[The simulator](../testing/simulation/README.md) runs 1,000 real nodes on a made-up network, where an idle one sends 33 packets and 1.6 KB a second:

    mvn -pl testing/simulation -am test -Dtest=ScaleTest -Dnodes=1000 -Dsurefire.failIfNoSpecifiedTests=false -DargLine=-Xmx12g

## Single calls

    bench/wide java python redis own-type      # add --secure in front for TLS

### By size

What one caller sees, in milliseconds, from one short run at b745927a. Each method has a median, and a cell gives the median and the worst of
those, over all methods that store or return such a value. Every answer in Java and Python was checked. The first three rows and the last are from the
machine and cluster of [Performance](../docs/performance.md), with nothing else running. Python's run there was cut off among the last methods of 16 MiB of doubles.
**Java and Python over TLS ran on a machine with a load of 50,** where plain calls also took two to four times as long.

| Writes | 8 bytes | 64 KiB | 1 MiB | 16 MiB (Redis: 16 MB) |
|---|---|---|---|---|
| Java | 0.8, 1.2 | 2.1, 4.0 | 7.7, 10 | 87, 138 |
| Python | 0.7, 1.2 | 1.4, 2.9 | 8.2, 11 | 80, 156 |
| Redis port | 0.9, 1.0 | 2.4, 3.0 | 8.7, 13 | 118, 152 |
| Java, TLS | 1.6, 5.0 | 3.8, 12 | 18, 77 | 122, 212 |
| Python, TLS | 4.8, 6.6 | 9.5, 18 | 19, 51 | 152, 440 |
| Redis port, TLS | 0.8, 1.0 | **44, 48** | **52, 56** | 152, 175 |

| Reads | 8 bytes | 64 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|
| Java | 0.5, 0.9 | 0.9, 2.0 | 2.5, 4.1 | 38, 49 |
| Python | 0.6, 0.9 | 0.7, 1.5 | 2.0, 5.0 | 33, 53 |
| Redis port | 0.4, 0.4 | 0.7, 0.8 | 2.3, 2.5 | 36, 39 |
| Java, TLS | 1.7, 2.6 | 1.7, 2.7 | 4.0, 16 | 57, 117 |
| Python, TLS | 2.8, 5.1 | 4.3, 12 | 8.1, 14 | 53, 89 |
| Redis port, TLS | 0.4, 0.6 | 0.9, 1.2 | 3.0, 3.9 | 42, 50 |

The slowest writes are those that also return the value. A set of one task with one merge takes 4.8, 5.6, 11 and 82 ms in Java.
The sweep found three gaps, all at the Redis port, and [its journal](redis-port.md) has their fixes: pipelines of writes, large text, and the two cells in bold.

Until a node has used its heap once, a 16 MiB write can take over a second, and on crowded cores cause an
election. `MUSTER_JAVA_OPTS='-Xms1g -XX:+AlwaysPreTouch'` [pays that at the start](large-calls.md#a-cold-node) instead.

The two tables below are of version 0.1.0. Calls of deployed types now cross to a second process, and are slower.

### By the size of a map

In Java. The last two rows are from the slower run.

| Keys | Change one key | `get` | `page` of 1,000 | `all` |
|---|---|---|---|---|
| 100 | 1.0-1.6 | 0.4 | 0.4 | 0.6 |
| 10,000 | 0.8-1.1 | 0.6 | 0.6 | 2.3 |
| 1 million | 1.5-1.8 | 0.9 | 0.7 | 394, most of it the client building the map |
| 10 million | 1.2-2.2 | 1.3 | 0.9 | Over the limit of a result |

### Many at once, on one connection

| Calls | Under way | Thousand a second |
|---|---|---|
| Java: `counter add`; `get` | 1,000 | 360; 674 |
| Java: a [deployed type](../docs/own-types.md)'s change, which alone takes 1.7 ms; its read | 1,000 | 79; 389 |
| Python: `counter add` | 64 | 29 |
| Redis: `INCR`; `GET`, on one key | 100 | 99; 181 |
| Redis: `INCR` on unrelated keys, [in order](../docs/redis.md#order-and-atomicity) | 100 | 1.4 |

## Backup and restore

For the 3 million objects of `bench mix --keep`, on the cluster of [Performance](../docs/performance.md), with no clients calling.
The times are for the whole command.

| Step | Time |
|---|---|
| `backup`, into 136 MB | 2.5, 2.9 and 3.3 s |
| Its pause, from the first group's to the last one's end | 32, 31 and 17 ms |
| `restore` into 3 nodes | 6.6 s |

## What the fixes of 0.4.0 cost

Each build took turns with 38ae9627 on an otherwise idle machine of 32 cores, with the manual's method. No call failed, and no answer was wrong.

| Build | Round of 32 KiB, median ms | Round of 4 KiB, median ms | `mix`, p99 ms |
|---|---|---|---|
| 38ae9627 | 301, 147, 140 | 73, 67, 64 | 23, 12, 16 |
| 1bcb7d91 | 149, 142, 143 | 70, 64, 68 | 15, 16, 20 |
| 38ae9627, later | 343, 142, 149 | 242, 65, 63 | 37, 25, 10 |
| e1164435 | 162, 145, 140 | 80, 73, 69 | 39, 20, 17 |
| 38ae9627, third | 569, 205, 194 | 175, 89, 98 | 218, 37, 42 |
| d8f920f1 | 211, 161, 151 | 195, 82, 77 | 97, 44, 27 |
| 38ae9627, fourth | 308, 142, 148 | 77, 67, 66 | 34, 12, 13 |
| 853e773c | 167, 147, 141 | 87, 77, 71 | 28, 13, 22 |

In the later series, the host withheld CPU during the first run of each. The small round of e1164435 was about a tenth slower in both undisturbed
pairs, and the cause has not been looked for.

In the third series the host withheld CPU in every run, and more from 38ae9627 (712, 228 and 299 s) than from d8f920f1 (426, 108 and 27 s). It shows no large loss, but
supports no comparison.

In the fourth, it withheld 32 and 13 s from the first pair, and under 6 s from each other run. The small round was again about a tenth slower. The manual has these figures.

## The soak

These figures are of a release before 0.5.0.
[`muster soak`](../testing/README.md#the-soak) kills a node every minute and wipes it every ten. In these runs of 30 minutes no call
failed. Three nodes and 6,000 workers with doubles shared one virtual machine of 8 cores, which sets the round times. Sizes are the
largest seen, and a refill includes the node's start.

| Workload | Folder, MiB | Log, MiB | Live heap, MiB | Longest refill | Median round: first 10 minutes, last 10 |
|---|---|---|---|---|---|
| `round`, 32 KiB | 500 | 425 | 162 | 11 s | 496, 468 ms |
| `round`, 256 KiB | 929 | 436 | 491 | 16 s | 7.9, 7.8 s |
| `tasks`, 32 KiB | 562 | 442 | 180 | 11 s | 615, 631 ms |
| `allreduce`, 32 KiB | 306 | 239 | 41 | 11 s | 104, 145 ms |

## Figures of release 0.3.0

The previous release is 0.2.0.

| Median round, in ms | Muster | Previous release | JRaft | Floor | Target |
|---|---|---|---|---|---|
| 32 KiB of doubles | 144 (142-144) | 158 (152-358) | 384 (359-431) | 48 | Three times as fast as JRaft: **missed**, at 2.7 |
| 4 KiB of doubles | 70 (67-72) | 68 (67-76) | 72 (68-74) | 20 | Twice as fast as JRaft: **missed** |
| 4 KiB of longs | 56 (54-58) | 58 (55-62) | 39 (39-40) | 20 | Within 1.5 times the floor: **missed** |
| 256 KiB of doubles | 1,437 (1,430-1,516) | 1,647 (1,644-2,091) | | 314 | Within 3 times the floor: **missed** |
| 32 KiB of doubles, unnamed clients calling one by one | 194 (186-213) | | | | Within 1.5 times the first row: met |

The first four rows' p99 is 1.2, 1.7, 1.5 and 1.0 times their median: the second **misses** the 1.5 target. Ten-minute drift is unmeasured.

| Measure | Muster | Compared with | Target |
|---|---|---|---|
| `allreduce`, 4 KiB of doubles | 25 ms (24-27) | Floor's round 20 | No slower: **missed** |
| The same, 32 KiB | 56 ms (56-58) | Floor 48 | No slower: **missed** |
| Release after arrivals spread over a second | 27 ms (27-30) | | 15 ms: **missed** |
| The same, log per round | 6.9 MB (6.8-7.0) | 5.6 (5.6-5.9) in a burst | Within twice: met |
| Round with tasks, 4 KiB of doubles | 71 ms (63-73) | 68 (66-68) with a barrier | Within 1.2 times: met |
| Round with tasks, 32 KiB of doubles, six runs | 180 ms (146-452) | 176 (147-238) with a barrier | Within 1.2 times: met |
| `mix` at 300,000 calls a second, p99 | 27 ms (22-27) | Previous release 34 (17-34) | 10 ms: **missed** |
| The same, p99.9 | 36 ms (36-37) | Previous release 53 (31-56) | 25 ms: **missed** |
| `mix` at 200,000, p99 | 8.4 ms (7.7-8.6) | | 10 ms at 500,000: **missed** |
| Peak `mix`, 48 connections, 8 load cores, millions a second | 1.32 (1.23-1.38) | 1.29 (1.26-1.31) on 8-core nodes | 1.6-fold gain: **missed** |
| Small calls beside rounds of 256 KiB, p99 | 44 ms (37-48), no election | 1.6 MB, one run on a busy machine: 275 | 25 ms: **missed** |
| Calls a second on one counter, in thousands | 516 (508-553) | Previous release 523 (516-563) | |
| Worst wait when a primary is killed | 184 ms (137-187) | Previous release 288 (153-318) | 150 ms: **missed** |
| Worst wait when it goes silent | 524 ms (490-584) | Previous release 648 (637-784) | 500 ms: **missed** |
| In a rolling restart, two runs | 62 and 126 ms | | 100 ms: **missed** once |
| While nodes join and leave, one run | 144 ms | | 100 ms: **missed** |
| Cores for 3,000 waiting Python workers, one run | Nodes 0.34, workers 0.34 | | 0.13 and 0.22: **missed** |

Worst waits are under `mix --rate 150000 --parked 6000`. The counter row is from an earlier build.

## Release 0.6.0

| Milliseconds | Release 0.6.0 | Release 0.5.0 |
|---|---|---|
| `round --values double --bytes 4096`: median | 51 (50-51) | 54 (51-55) |
| Its p99 | 105 (101-112) | 85 (77-88) |
| `mix --rate 300000`: median | 6.1 (5.9-6.1) | 5.5 (5.1-7.7) |
| Its p99 | 16 (16-17) | 14 (12-29) |

The host was busy in one of 0.5.0's three runs.

| Seconds for the [forest below](#forests-of-050), on nodes that have run one | Release 0.6.0 | Release 0.5.0 |
|---|---|---|
| A million rows, by levels | 8.2 (8.1-8.4) | 7.9 (7.8-8.4) |
| By `muster.sklearn`'s levels | 5.0 (4.7-5.3) | 4.9 (4.3-4.9) |

The figures below were taken with 0.5.0, in another sitting.

## Forests of 0.5.0

The forest has 32 trees of depth 12. Its eight workers share eight cores with the nodes. In the first two rows, both systems run the same arithmetic.

| Seconds | Fresh nodes | Nodes that have run a forest | Release 0.4.0 | Peer |
|---|---|---|---|---|
| A million rows, by levels | 8.6 (8.4-9.2) | 7.9 (7.8-7.9) | 22 (21-27) | Ray **7.4** (6.9-8.2) |
| `letters`, with 26 classes | 5.2 (5.2-5.4) | 4.9 (4.6-4.9) | | Ray 5.9 (5.8-6.6) |
| A million rows, by [`muster.sklearn`](../docs/forests.md)'s levels in release 0.5.0, with 32 bins | | 4.5 (4.3-5.8) | | |
| By whole trees, in another sitting | | 35.2 (34.7-36.8) | | scikit-learn **34.0** (32.2-35.4) |

```mermaid
xychart-beta
  title "A million rows on fresh nodes, in seconds"
  x-axis [Muster, "0.4.0", Ray]
  y-axis 0 --> 22
  bar [8.6, 22, 7.4]
```

In another sitting, the million rows took Dask 23 s (20-26), and XGBoost's forest 10.2 (9.6-13.7). On small data, starting the workers
makes whole trees one to three seconds slower than scikit-learn.

## Rounds of 0.5.0

In a [round](../testing/bench/README.md#workloads), every worker claims an index in a trip of its own, merges two histograms of doubles, meets the others
and reads a total. The floor is an unreplicated server with no disk, under the same load generator.

| Median ms, 8 s after the start | Muster | Release 0.4.0 | Floor | Target |
|---|---|---|---|---|
| 4 KiB | 64 (64-68) | 76 (75-83) | 21 (20-22) | 1.6 times the floor: **missed** |
| 32 KiB | 126 (123-139) | 160 (158-339) | 45 (44-47) | 1.6 times the floor: **missed** |
| 256 KiB | 659 (652-712) | 1,408 (1,406-1,754) | 338, in another sitting | 1.5 times the floor: **missed** |

## Small calls of 0.5.0

| | Muster | Release 0.4.0 |
|---|---|---|
| `hot`, thousands of calls a second | 466 (444-486) | 483 (447-490) |
| `spread`, the same | 422 (386-447) | 471 (470-492) |
| One caller's median, ms | 0.67 (0.57-0.68) | 0.62 (0.57-0.64) |
| `churn`'s median, ms | 1.24 (1.22-1.31) | 1.14 (1.12-1.15) |
| `mix` at 300,000 a second: median, ms | 8.7 (6.9-11.0) | 4.9 (4.8-5.6) |
| Its p99, whose target of 10 is **missed** | 32 (31-50) | 20 (15-21) |
