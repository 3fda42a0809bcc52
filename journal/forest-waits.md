# Where a forest's workers wait

Timings are from 8 cores at a high priority, on a machine whose load was 150 or more. Counts and CPU times are firm, and wall times are not.

## The problem

A forest by levels took 8.5 s against Ray's 7.1. Each of its 8 workers timed every step. These are seconds for one worker, on nodes that had run one forest:

| | A million rows | `letters` |
|---|---|---|
| Imports, counting and splitting | 3.5 | 1.5 |
| Packing | 0.2 | 0.3 |
| 352 reads of trees, and 48 of totals | 1.1 | 1.1 |
| Between two counts | 1.1 | 0.7 |
| From its last count to the set's end | 1.6 | 1.0 |
| Between two splits | 0.85 | 1.0 |
| From its last split to the set's end | 0.4 | 0.5 |

The nodes' compilers took 24 CPU-seconds of the first forest and 10 of the second, as much as all their other threads. The node thread's profile is flat.

## What was changed

| Change | By itself |
|---|---|
| A worker gets its next task when its writes are made, and not when the set has logged `applied`. A wave's homes hear that from its driver. | A split takes four commits in a row, not five. With the next change, 0.60 s between splits, against 0.85 and 0.94. The wait between counts did not measurably change. |
| A worker that is through takes a task at once from one that asked for two more. This replaces the grace of half a task, which a 25 ms task outran. | The busiest worker split 5 trees at every level, and now splits 4. Counts cannot move a task back and forth, as a shorter timer would. |
| Java packs a sparse block through flags that vector instructions set, a strip at a time. | With a sixth of the elements set, 0.8 ns for an int against 1.8, and 1.0 for a long against 1.5. |
| `muster.sklearn`: workers load Numba while the driver bins the rows with NumPy; a task splits several trees; calls are submitted side by side; the counting loop has unsigned indices and two passes. | Together 6.0 s against 8.5, where the latter had a profiler in its workers. The loop alone went from 0.75 to 0.45 CPU-seconds. |

A planted bug, in which the driver says that a wave is written before it applies it, is caught by `WaveStoriesTest`.

## What gave nothing

- Scheduler slices of 0.3 ms for the nodes' threads, in the hope that they would preempt busy workers: 7.6 and 7.4 s against 7.1 and 7.5.
- Never narrowing the log's bulk window. A wave of level 11 took 80 to 240 ms to gather and stage either way. Asking for slots, deciding and applying take about 5 ms each.
- Folding the flags with a second vector pass was slower than adding eight of them.

## What was left

- Claiming beside a wave's gathering would save a commit. But if the wave were freed, its worker would hold a task that it had never heard of.
- Overlapping by default would remove the wait between counts and half the logged sums, but a task could then miss its worker's earlier writes.
- 192 tasks of level 11 on 48 workers take about eleven waves where four would do, and each packs all the sums at every home and again at the primary.

## Eight variants on a quiet machine

These are seconds until the last level ends, as medians of three. Four clusters ran side by side on 8 cores each, which slows them all, so compare rows only within a half. None was kept.

| | `letters`, fresh | Warm | A million rows, fresh | Warm |
|---|---|---|---|---|
| Unchanged | 6.0 | 5.0 | 9.4 | 8.2 |
| Waves only for attempts of 1 MiB or more | 5.5 | 4.6 | 9.0 | 8.1 |
| `--relay-threads 0` | 6.0 | 4.7 | 9.2 | 7.8 |
| Workers' `malloc` keeps 64 MB | 5.8 | 4.8 | 8.9 | 8.1 |
| *Second half:* no waves | 5.4 | 4.7 | 8.9 | 8.8 |
| C2's thresholds about ten times as high | 4.9 | 4.9 | 8.7 | 8.7 |
| A fixed young space of 384 MiB | 5.7 | 4.8 | 9.1 | 8.5 |
| 2 GiB of heap touched at the start | 5.9 | 4.2 | 9.3 | 6.7 |

The last row's warm figures are probably no gain: its slow start left it running after its neighbours had ended.

A count of `letters` at levels 1 to 4 took 115 to 129 ms without waves, and 155 to 176 with them.

## Small sets, and workers' memory

The second and fourth rows were then built.

**Small sets skip waves.** A wave costs messages for each slot and home, and saves bytes. So an attempt with more than four slots now joins one only if its bytes times
the set's tasks come to 6 MiB. Each replica then logs at most about that much for such a set. A thousand tasks of 16 KiB are over it, so F5 is untouched.
The first choice was 8 MiB, which took `WaveFaultsTest`'s set of 7.3 MiB out of waves. With 6 MiB and the rule on slots, no test had to change.

**glibc reuses freed histograms.** `numpy.zeros` got fresh pages each time, and packing then faulted in all that the count had left alone. The client now frees one untouched
block of 30 MiB when it first packs a large array, from which glibc learns to keep such memory. A worker of `letters` takes 32,000 faults for 80,000, and 0.2 s in the
kernel for 0.4. It may keep 60 MiB more.

These are seconds until a first forest's last level ends, on 8 cores beside a busy machine. Each row after the third also has both changes. The spread hides all but the first gain.

| | `letters` | A million rows |
|---|---|---|
| Unchanged | 4.9, 5.3, 5.5 | 7.4, 8.7, 8.8 |
| **No waves under 8 MiB** | 4.6, 5.2, 4.6 | |
| **And reused memory** | 4.5, 4.6, 5.0 | 8.2, 7.1, 8.8 |
| Three more batches under way at a home, and no lull | 4.5, 4.5, 4.7 | |
| C1 alone | 5.3, 4.5, 4.2 | |
| `Tier2InvokeNotifyFreqLog=18` | 5.4, 5.0, 3.8 | |
| `--relay-threads 0` | 4.8, 4.8, 4.5 | |
| 1 GiB of heap touched at the start | | 8.1, 8.2, 8.2 |
| A fixed young space of 384 MiB | | 8.0, 8.0, 9.0 |
| `Tier0ProfileDelayFactor=1` | | 7.5, 8.6, 9.1 |
| `AOTCompileEagerly` | | 7.9, 8.0, 8.3 |
| *A later sitting:* both changes | 6.8, 5.7, 5.9 | 8.1, 8.0, 9.3 |
| Slices of 0.3 ms for node, relay and log threads | | 8.8, 9.5, 9.1 |
| The same, with C2 on idle cores only | 5.9, 5.4, 5.7 | 8.5, 10.0, 9.4 |
| Nodes sized for three cores | | 8.0, 8.8, 11.6 |

On a quiet machine with four jobs side by side, a whole warm `letters` took 5.4, 5.5 and 5.0 s with the rule, and 5.5, 5.3 and 5.2 without it. Fresh, it took 7.3, 6.5 and 5.8
against 6.1, 7.1 and 6.6. So that sitting did not confirm the gain, though the rule's runs always came first, while the other jobs were starting.

Having no relay thread looked 5% better in the same sitting, for perhaps the same reason, and gave nothing when it took turns later. It also slowed the 4 KiB round on
those 8 cores from 127, 145 and 136 ms to 153, 166 and 197, so it was left.

## Beside Ray and Dask

These are whole forests in seconds, on 8 cores, at 76eb7745. The systems took turns, and their models were equal.

| | Machine | Muster | Ray | Dask |
|---|---|---|---|---|
| A million rows, fresh nodes | Quiet | 7.9, 8.1, 8.6 | 6.2, 6.9, 6.8 | |
| Their second forest | Quiet | 7.5, 7.5, 8.3 | | |
| `letters`, fresh nodes | Quiet | 5.2, 5.0, 5.0 | 6.0, 5.7, 6.1 | |
| Their second forest | Quiet | 4.3 | | |
| `letters`, 2 workers, fresh | Four jobs | 8.8, 9.6, 8.8 | 13.6, 11.5, 11.0 | |
| `letters`, 32 workers, fresh | Four jobs | 7.5 | 9.7, 10.6, 10.0 | |
| A million rows, 32 workers, fresh | Four jobs | 11.8, 12.4, 12.2 | 15.0, 14.6, 12.5 | |
| A million rows, 2 workers | Busy | 22.2, 20.5, 19.6 | 17.8, 18.9, 18.6 | |
| `magic04` | Busy | 9.6, 5.3, 5.1 | 8.2, 4.6, 4.3 | 16.8, 12.9, 11.7 |
| 100,000 made-up rows of 100 features and 7 uneven classes; 20 trees of depth 10; 24 shards | Busy | 6.8, 5.7, 6.3 | 6.5, 7.3, 7.3 | 8.3, 9.1, 8.5 |

In the busy rows, only the first forest had fresh nodes. The sitting's time limit cut off the missing runs, which leaves the lone 7.5 and 4.3 from its quickest turns.
The [earlier gaps](running-ahead.md#forests-that-nobody-tuned-to) of 1.5 to 1.8 times with 2 and 32 workers did not appear, though `magic04` was not run again with 32.

The comparison has no regression for Ray or Dask. `muster.sklearn`'s regressor took 16.1, 12.9 and 11.7 s by levels on the million rows, and scikit-learn's 38.6, 36.9 and 35.4. Their R² were 0.683 and 0.692.

F4's 192 tasks of level 11 allow the nodes 6.3 CPU-seconds. On the busy machine they took 15.3, 14.8 and 15.4 for each of the first two rounds, and 10.0, 10.3 and 10.8 for the next two or three.
In a profile, adding and packing were under a quarter of that, and the compilers as much.

## What still stands between Muster and Ray

- A worker waits about 0.7 s for 352 reads of trees, one after another, where Ray reads shared memory once.
- A split of 3 ms is followed by four commits in a row, and a worker makes 48 of them.
- At deep levels a wave takes 100 to 250 ms, in which the workers idle. In one trace, two workers missed a wave by a few milliseconds, and so waited for two.
- A first forest costs the nodes about 24 CPU-seconds beside the workers' 28. The node thread's profile is still flat.
- Dropping the namespace takes 60 to 100 ms, since each of its two sweeps waits for a tick of 40 ms.
