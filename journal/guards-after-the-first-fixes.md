# What the first fixes of 0.8.0 cost the guards

The two commits took turns on a quiet machine, three runs each on a fresh cluster of three nodes, with the driver and eight workers on eight cores. The commands were `python/bench/forest.py million --files 8` and `python/bench/executor.py --count 20000`. Figures are medians and ranges.

| | 83f01360 | b82d22ed |
|---|---|---|
| The forest, s | 4.33 (3.91-4.47) | 4.90 (4.65-5.42) |
| Of that, choosing the edges, s | 0.16 (0.14-0.19) | 0.52 (0.52-0.55) |
| Empty calls a second by `submit` | 10,100 (9,890-12,100) | 10,000 (8,500-10,400) |
| The same by `map` | 10,500 (9,760-12,700) | 8,800 (8,540-9,030) |
| A worker's CPU for one call by `submit`, µs | 99 (87-107) | 140 (133-147) |

The forest and `map` are both worse by over a tenth. Most of the forest's loss is in choosing the edges, which [the finer bins](bins-for-detail.md) changed. The likely cause for the calls is [giving each its driver's surroundings](what-a-call-sees.md). Neither was profiled, and the rounds were not timed.
