# Fresh nodes: the compiler and the collector

In the first two sections, each figure is one run on 8 cores of a busy machine, where one build's time varied by half.

## The compiler

`muster_levels.py` on a million rows, with packed arrays. Times are in seconds, and CPU is for all three nodes.

| Flags | First forest | Nodes' CPU | Of that, C2 | Second forest |
|---|---|---|---|---|
| None | 16.4, 12.7 | 45, 42 | 21, 19 | 14.6, 8.4 |
| An ahead-of-time cache, trained on `levels` and `round` | 16.3 | 56 | 27 | 12.3 |
| C2's thresholds about ten times as high | 15.9, 14.4, 13.7 | 46, 31, 30 | 4, 2, 2 | 12.8, 8.6 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 15.5 | 49 | 14 | |
| Both of those | 13.1 | 32 | 2 | 10.0 |
| C1 alone | 11.1 | 23 | 0 | |

JDK 25's cache holds classes and profiles but no code, so C2 has as much to do. Training took 34 s. Higher thresholds save C2's time, but
lukewarm code then stays in its slow profiling form. Like flags slowed a round's later seconds from 124 to 200 ms, and `mix`'s median from 5 to 41.

Polling takes nothing from the workers here: a local node with two cores never polls.

## The collector

In a round of 256 KiB, totals live for about as long as the young space takes to fill, so over half of it is promoted. G1 shrinks that space to
meet its goal, which promotes more, and grows the heap. Three quarters of its time then went to first touches of pages, within pauses.

| Flags, with heaps of 8 GiB | Three nodes' pauses in about 9 s | Growth of their memory, GiB |
|---|---|---|
| None | 3.2 s | 5.3 |
| `NewSize=384m` | 1.6 s | 2.5 |
| `MaxTenuringThreshold=6`, `SurvivorRatio=2` | 1.9 s | 2.3 |
| `G1HeapRegionSize=1m`, so that totals are never copied | 1.1 s | 2.4 |
| The last two rows together | 0.6 s | 2.3 |

But with small regions a round of 1 MiB took 2.2 s against 1.5, with five changes of primary against none. A fixed young space
[pauses for 208 ms](collector.md#pauses) while objects are loaded. `MaxGCPauseMillis=50` and `SurvivorRatio=2` alone gave nothing clear.
The next thing to try is to touch the heap from a background thread as it grows.

## Less inlining

These are from a quiet machine, at 2f29d9a5. Each forest cell has two clusters, and each round cell one. The round has 4 KiB and nodes of four cores.

| Flags | First forest, s | Second forest, s | Round 8 s after the start, ms | After 30 s, ms |
|---|---|---|---|---|
| None | 11.2, 11.2 | 8.5, 8.5 | 122; 67 to 87 in other sittings | 68 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 9.4, 9.4 | 7.8, 7.8 | 80 | 75, with a fourth relay |
| Those at 50 and 500, and `MaxInlineLevel=6` | 8.8, 9.9 | 7.7, 8.0 | 85 | 83 |
| The same with fewer loop optimizations | 8.9, 9.4 | 7.3, 7.9 | | |
| The same with C2's thresholds tripled | 9.0, 8.8 | 7.7, 7.5 | | |
| The same with `Tier3DelayOn=1000` | 8.4, 9.0 | 7.3, 7.7 | 83 | |

Less inlining saves a sixth of a first forest, and costs a warm round about a tenth. So `muster local` gives the second row only to nodes that
have at most two cores each and share them with everything else. The first and second forests were not told apart in the output, and the slower is taken for the first.
Every node has since been given those flags, for [what they gain a fresh round](rows.md#fresh-nodes).

## The cache, with profiles

The first verdict on the cache came from one busy run, and was wrong. These are seconds until a first forest's last level ends, on 8 cores of a quiet machine, with
CPU-seconds of three nodes for the million rows. Each cell has two runs.

| Flags | A million rows | `letters` | C2 | The nodes' own threads |
|---|---|---|---|---|
| None | 9.7, 9.5 | 6.1, 5.8 | 11 | 16.5 |
| **A cache from one forest, with profiles** | 8.8, 8.2 | 5.3, 4.7 | 10.5 | 11.5 |
| The same cache, with classes alone | 10.1, 9.1 | 6.6, 6.5 | 10.5 | 16 |
| The JVM's own trap limits | 9.9, 9.6 | 6.4, 6.5 | 11 | 16.5 |
| C2 at nice 10; on idle cores only | 10.0, 9.6; 9.9, 9.6 | 6.5, 6.4; 6.6, 6.5 | 11 | 17.5 |
| C2's thresholds ten times as high | 9.5, 9.1 | 6.1, 6.3 | 2 | 18 |
| Twenty times, and C1's a third | 9.0, 8.8 | 5.5, 5.7 | 1 | 18 |
| C2 only for the arrays' code | 9.3, 9.6 | 5.8, 5.7 | 2 | 20 |
| A fixed young space of 384 MiB, with tenuring at 6 | 9.2, 9.4 | 5.9, 5.7 | 11 | 15.5 |

So the code that gathers profiles costs more than the compiler, which largely runs while the workers wait. With profiles in the cache, that code is never made. A cache
fits only one build of the JDK, so none can be shipped. `muster tune` makes it from eight benches side by side and a failover, in about 30 s, or 45 on two cores.

That broad cache is not as good as the forest's own. These are whole first forests in a later sitting, and the 4 KiB round 8 s after the start, on nodes of four cores.

| | A million rows, s | `letters`, s | Round, ms |
|---|---|---|---|
| No cache | 11.7, 9.5, 10.3 | 7.6, 6.5, 7.4 | 60, 63, 59 |
| `muster tune` | 11.1, 9.7, 9.8 | 7.9, 7.4, 7.7 | 59, 63, 60 |
| **With `Tier2InvokeNotifyFreqLog=14`** | 10.1, 9.4, 9.2 | 6.4, 7.1, 5.5 | 67, 64, 63 |
| With that and the fixed young space | 10.0, 9.1, 8.9 | 6.2, 6.9, 5.6 | |
| Ray | 9.2, 7.8, 7.7 | 7.7, 6.9, 6.3 | |

All of Muster's rows [ran ahead](running-ahead.md). The third and fourth had other neighbours on the machine than the rest. On a busy machine, the broad cache alone did gain: levels took
9.3 s against 11.0, and 6.2 against 7.7, and the flag then halved C2's time but saved no more. A guess is that tuning on a quiet machine marks far more methods as hot. Only local nodes with few cores get the flag.

With the cache, three nodes start in 7.4 CPU-seconds against 10.1. Under `mix` at 100,000 calls a second, their own threads took about 8% more CPU once warm, in one pair of runs.
Latencies were better in that pair and worse in another.
