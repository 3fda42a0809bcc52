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

The second row is the next thing to build. A count of `letters` at levels 1 to 4 took 115 to 129 ms without waves, and 155 to 176 with them. A set should skip waves if its tasks
times an attempt's bytes come to under about 8 MiB. The simulator and the fault suite must then be made to reach waves still.
