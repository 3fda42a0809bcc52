# Slow calls, long runs and large states

Figures are from 32-core virtual machines, with three nodes on 4 cores each and the load on 16. Their hosts are shared:
one commit had a p99 of 12 ms on one machine and 25 on a busier one. So small changes were compared inside one run, switched
every 0.7 s, and judged by the p99 of each tenth of a second. Anything else is a single run unless stated.

## `mix` at 300,000/s: missed, narrowly at best

| | Length | p50 | p99 | p99.9 | Time taken by the host |
|---|---|---|---|---|---|
| Before the changes below | 40 s | 10.4 ms | 164 ms | 398 ms | Slight, but other work shared the machine |
| After | 5 minutes | 3.0 ms | 10.5 ms | 22 ms | 41 s of the cores' time, mostly in the first 100 s |
| After, a later commit | 5 minutes | 2.8 ms | 12.5 ms | 27 ms | 77 s, mostly in the first 30 s |
| After, with [every branch compiled](collector.md#the-compiler) | 5 minutes | 3.2 ms | 8.8 ms | 19 ms | 11 s |
| The same, which is now the default, on another machine | 5 minutes | 4.3 ms | 27 ms | 51 ms | Not recorded |

The aim is 10 and 25 ms. None of the long runs had an election. The run with 8.8 ms followed the one with 12.5 on one machine, whose
memory the host had by then supplied, so its gain may not be the flags'. A run of 135 s, of which the host took 85 s of the
cores' time, had a p99 of 67 ms. The call path also became cheaper meanwhile, which is part of the gain.

A scratch build logged each long sync, turn, pause and deoptimisation beside the latency, and timed each leg of a call.

| What it showed | Change | Effect |
|---|---|---|
| The first snapshot threw away the compiled call path, and then took a fifth of the node thread for 3 s | [Snapshots start early and trickle](images.md#when-and-how-fast) | The 3 s with a p99 of 40-95 ms are gone |
| Threads waited for a core 11-14% of the time while a fifth of it was idle | Each busy thread keeps to one core, if the node has its own | Typical p99 from 18 to 13 ms |
| The log writer waited for a core longer than it ran | It has a slice of 0.1 ms | p50 from 4.9 to 4.3 ms, and in another run from 3.6 to 3.4 |
| A relay scanned every place that one burst had ever used, each 10 ms | It walks only those in use | The scan had cost 22% of a core |
| A relay that was behind read without limit but wrote 64 replies a turn | Writes keep pace with reads and with the backlog | p99 of a reply's wait from 16 to 8 ms. Once, a relay had never caught up |
| Deleting a file held up all syncs for 7-20 ms, as ext4 discarded its blocks | Files are cut down 1 MiB at a time | Steps of 1.0-1.5 ms |
| The generator paused for 12-170 ms, and its 16 pacers waited for cores | A fixed young space, touched first; 12 pacers, which sleep at least 0.15 ms | Pauses of 2-3 ms. Lateness still counts as latency |
| [Nodes' pauses](collector.md#pauses) were mostly scans of changed old objects | Scanned between pauses | Mostly 1-3 ms, from 3-6 |

Keeping threads to their cores has a price under a light load: at 50,000/s the typical p99 rose from 3.7 to 5.4 ms, probably
because a relay can no longer leave a core that another thread has taken. Confining a thread only while it is busy should
give both, and was not built.

Tried and dropped:

- Compilers, the collector's helpers and the snapshot writer at nice 5 (e5e405a, removed in 6466c5e). `mix` showed no gain,
  and a fresh cluster did 400-470,000 calls a second on `hot` against 500-580,000, as compiling took longer.
- Making relays nicer than the log writer lowered p50 by a tenth, and p99 not at all.
- A short slice for the node thread and relays; four batches in flight; syncs at least 1.2 ms apart (p50 from 1.8 to 2.7 ms).
- Reno in place of these machines' default, BBR: 6% less processor time in one pair of runs, and no better p99.
- ZGC in the generator: a tenth more processor time, and a worse p99.

What is left: relays are 60-70% busy, so a stall of 5 ms takes 10 more to drain. Six threads share four cores. Two thirds
of a relay's time is the kernel's, and an eighth of it sends bare acknowledgements, which TCP does when two calls arrive
before a reply. Next: keep the log writer and the backups' thread on the node thread's core. Each took a seventh off p99
at 350,000/s, but `round` and `hot` need that core, so it should depend on the load.

## The highest rate: missed

At 400,000/s, 15 s had a p50 of 3.6 ms and a p99 of 17 ms. At 500,000/s they had 5.5 and 27 ms, with nodes 93% busy and
the generator 83%. So the highest rate with a p99 of 10 ms is about 300,000/s. In one run of three at 400,000/s, the
backlog from the start was still there after 28 s: it kept the young space at its least, 48 MB, and collections took 39 ms.
That least size is now 96 MB; whether that is enough is not known.

## The first seconds

At 400,000/s from a standing start, the seconds' p99s were 234, 146, 71, 48, 41, 41, 29, 20 and 14 ms. The compilers
take a core on each node and several in the generator for the first two or three. Nothing was changed for this, and 6,000
connections arriving within a second were not timed by themselves. JDK 25's cache of profiles is the next idea.

## Beside large merges and a slow disk

`mix` at 50,000/s on 300,000 objects, for 8 s after a warm-up of 8 s:

| | p50 | p99 | Alone, just before: p50 | p99 |
|---|---|---|---|---|
| Beside 152 MB/s of 1 MiB merges | 2.4 ms | 7.2 ms | 1.3 ms | 6.7 ms |
| Beside 143 MB/s | 2.1 ms | 7.0 ms | 1.1 ms | 6.2 ms |
| One backup's syncs delayed by 50 ms; 146 were | 1.2 ms | 8.6 ms | 1.0 ms | 8.3 ms |

That meets the aim of twice, but partly because p99 alone is high, as said above. Beside the merges it was once 31 ms. It was 29 ms in a
run whose two pacers fell behind, so there is now one for each 12,500 calls a second, and 261 ms in one on a busy machine
with a profiler attached.

## Long runs, on a busy machine

- `churn` for 24 minutes, 1.45 million clients: from the second minute the live heap stayed within 283-292 MB, and the
  disk went up and down below 612 MB. After the drop the heap was 10 MB.
- Ten runs of `mix` on 300,000 objects, each dropped: the heap after each rose from 13 to 19 MB, and by 1 MB over the last
  four. The disk rose to 268 MB, about the size of the eight spare log files.
- That is no leak. Over 24 smaller runs on one node it went from 12.3 to 13.2 MB in six, and to 13.7 in the rest. Class
  histograms put the growth in the relays' tables of calls, which keep up to 16,384 places each from their largest burst.

## Large states

- 3 million objects: 754 MB live, and 5.5 s from starting three killed nodes to an answer; 4.6 s with trickling snapshots.
- 30 million objects (busy, heaps of 18 GB): 6,975 MB live, 100,000 calls a second with no election, restart in 33 s.
- A map of 1 GiB (busy): filled in 17 s. A wiped node was refilled in 17 s, while one caller's merges waited 47 ms at worst.
- `bench methods` (busy): no method's time grew faster than its data. A `put` took 1.4 ms with 1 key and 1.6 ms with
  10 million; writing 16 MiB took 150-300 ms; `all` of a million keys took 410 ms. Nothing was changed.

## A new process's first result

Of nine starts each, Java took 152-192 ms (median 168). Python took 73-107 ms (median 85) against 48-72 ms (median 57) for
an empty program. That interpreter loads several standard modules as it starts, so a bare one may show more than 28 ms.

## The first seconds, again

The machine had a load of 45 to 110, so these are the processor seconds of three nodes together, and no latency says anything.

**Ahead-of-time profiles: not kept.** We trained JDK 25's cache on 15 s of `mix`, and then ran 8 s of it on fresh nodes, three times each, in turn.

| | Without | With the cache |
|---|---|---|
| Until the first call | 12.1, 14.6, 12.4 | 7.2, 7.4, 7.3 |
| Compilers under load | 19.0, 21.7, 19.1 | 17.3, 19.5, 18.1 |
| The rest under load | 24.3, 22.6, 26.2 | 17.4, 25.5, 21.6 |

The cache holds profiles and no code, and the settling is C2's work, not the wait for profiles. It also needs a running cluster at build time, and one exact JDK.

**Less inlining halves that work.** With [every branch compiled](collector.md#the-compiler), C2 inlines cold paths too. The clusters of a column ran side by side.

| | C2 in 28 s of `round` | The rest, for each of its last rounds | C2 in 40 s of `mix` | The rest, in its last 15 s |
|---|---|---|---|---|
| Default | 69 | 0.45 | 51 | 38.1 |
| `FreqInlineSize=120` | 44 | 0.44 | | |
| `InlineSmallCode=1000` | 52 | 0.45 | | |
| Both, and `MaxInlineLevel=8` | 30 | 0.44 | 24 | 40.0 |
| 70, 700 and 6 | | | 19 | 39.8 |

Whether it costs a warm node anything needs a quiet machine. `bench/tricks` compares it as `deep-inlining`, beside the other tuning tricks.

## A crowd that waits

Each waiting client pinged every 200 ms, and each relay with a parked call woke every 20. Pushing heartbeats from the node would have
halved the packets at best. Now the gap between pings is half the time since the client's last call, and 1.7 s at most, which is
bounded by the 3 s after which a node stops renewing leases. The price: a long wait notices a silent node after up to 2 s. A node that dies
with its sockets closed, and any new call, are as quick as before. A relay whose calls are all parked wakes every 150 ms.

| `bench/crowd`, cores while waiting; load 50 to 200, one run each | Nodes | Workers |
|---|---|---|
| 3,000 workers, released | 1.93 | 4.81 |
| With rarer pings, at the same time | 1.01 | 0.83 |
| 6,000 workers with TLS, released | 1.58 | 6.22 |
| With rarer pings, just before | 0.90 | 1.59 |
| 3,000 workers, with resting relays too, on nodes told of four cores | 0.73 | 0.70 |

Waking a thread cost about 140 µs on that machine, so the nodes' fixed wake-ups weigh more there than on a quiet one. The aim of a fifth is not shown
for the nodes. What is left on them: the node thread's 100 ticks a second, which keep a failover quick, and the compiling of those cold paths.

On a quiet machine, 3,000 workers later cost the nodes 0.34 cores and themselves 0.34. On a busy one, the nodes' 0.44 were 0.19 in the relays, for 1,760 pings a second,
0.15 in the node threads, 0.07 in the compilers and 0.04 in the logs. Waiting calls are sent again every 8 s and their routes are checked, which keeps the nodes from resting. Rest
would save most of the last three, but lengthens a failover by 200 ms, so it was left.

The 6,000 TLS connections, opened at once by 60 Python processes, had their first results after 11.2 s, and 8.5 s on the released build. They cost fresh
nodes 50 and 46 processor seconds, compiling included. Nothing was changed for that.

## Each trick alone

One run of each on a quiet machine, at 97d66dd1 and a few commits more: `round` with 4 KiB of longs for 3 s, and then `mix` at 300,000/s on 300,000 objects
for 5 s. Polling does nothing under those loads, so its row is a third run of the default, and the three show the noise.

| Without | Round, ms | `mix`: p50, p99, ms | The nodes' cores in `mix` | Decision |
|---|---|---|---|---|
| Nothing | 62.0; 58.2 | 4.7, 20.6; 4.4, 11.9 | 9.75; 9.73 | |
| Polling for a lone caller | 55.8 | 3.8, 9.4 | 9.65 | Kept, though it earns nothing here. One caller's p50 is 0.64 ms without it and 0.52 with, for 3.4 more cores, and must stay near 0.1.0's 0.46. |
| The relays' naps | 58.6 | 4.0, 15.1 | 9.74 | Kept, on the evidence below. |
| Writes that bypass Netty | 56.9 | 4.6, 18.1 | 9.86 | Kept, narrowly. Below, they save the relays 3.5%. |
| The relays' prefetching of calls | 56.5 | 3.8, 11.0 | 9.68 | Removed. |
| Compiling every branch | 56.1 | 3.8, 10.0 | 9.40 | Kept for [failover](failover.md#slower-than-442e9e6-and-why), at 3% of the processor time. It also makes every capturing lambda call into the JVM. |
| Deep inlining | 56.5 | 4.0, 10.5 | 9.78 | Limiting it cost nothing here, but large rounds were not tried, so it is not limited. |
| The default, but four relays | 58.2; 57.0 | 4.1, 9.6; 4.8, 12.7 | 9.82; 9.91 | No gain beyond the noise, so there are still three. |

Pinning and raw calls to the scheduler had been removed before.

## `mix` at 300,000/s, again

Variants took turns every 0.6 s inside one run of 30 s, on 3 million objects. Cells give the mean in ms, and the share of calls over 10 ms, which the aim puts at 1%.
The last two columns are from a busier host.

| | 3 relays | 4 relays | 3 relays | 4 relays, `SCHED_BATCH` |
|---|---|---|---|---|
| As it is | 5.0, 5.3% | 4.7, 1.7% | 5.1, 3.5% | 6.8, 13% |
| Relays under `SCHED_BATCH` | 4.9, 4.1% | 4.7, 2.3% | | |
| All busy threads under it | 4.8, 2.6% | 4.7, 1.4% | 5.1, 3.2% | |
| Short slices for the node thread and the log | 4.7, 3.0% | 4.9, 2.8% | | |
| Relays at nice 5 | 4.6, 2.8% | 4.6, 2.0% | | 8.1, 21% |
| A core for each relay and the node thread | 4.1, 1.8% | | | |
| No naps | | | 7.1, 17% | 9.0, 32% |
| Naps of 0.3 ms | | | 6.4, 7.1% | 6.2, 6.1% |
| The node thread naps too | | | 6.5, 9.4% | 6.7, 8.4% |
| One batch in flight; four | | | 6.6, 9.7%; 6.4, 11% | 7.8, 21%; 8.2, 18% |
| All writes through Netty | | | 6.7, 13% | |

None reaches the aim, and the host changes more than any of them. Pauses are not the cause: leaving out the calls near one changed 5.3% to 5.0%.
A node is 3.2 of its 4 cores busy: relays 1.9, the node thread 0.8, and the log and the followers' thread 0.2 each. The log waits for a core half as long again as it runs.
A profile at half that rate was flat, with 65% in the kernel and no Java method over 2%. Fewer system calls looked like the next idea, but they are not: an echo server in C took 12.7 µs a call
with `io_uring`, multishot receives and batched sends, and 13.0 µs with epoll, in three pairs of runs. The time is in TCP. Pinning is the one setting that lowered the mean, and it [costs the round](combining.md#what-each-step-gave).
