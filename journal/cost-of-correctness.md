# What the fixes of 0.6.0 cost on the call path

Each build took turns with 31de2fe4, three runs each on fresh clusters, by the method of [Performance](../docs/performance.md).
Figures are milliseconds, in the order of the runs. The last row is how long the machine's processors waited for its host, in seconds.

| | 31de2fe4 | 99e5d8c3 | 31de2fe4 | 7b04c9a2 |
|---|---|---|---|---|
| `round`, median | 57, 56, 54 | 58, 55, 54 | 56, 56, 62 | 57, 60, 59 |
| Its p99 | 93, 94, 83 | 106, 101, 96 | 89, 86, 100 | 112, 108, 121 |
| `mix`, median | 9.9, 5.6, 5.7 | 8.5, 6.7, 6.0 | 6.6, 6.8, 15.4 | 9.2, 17.5, 10.4 |
| Its p99 | 30, 16, 17 | 34, 17, 15 | 26, 29, 46 | 29, 47, 37 |
| Waiting | 22, 1, 2 | 4, 6, 1 | 8, 7, 73 | 17, 72, 28 |

A round's p99 is higher in all six pairs, and that has not been traced. `mix` follows the waiting more closely than the build, so these runs
do not show what the log's padding costs, which only the second build has.

## With the fixes to disks, queues and checkpoints

| | 31de2fe4 | 88e7fc35 |
|---|---|---|
| `round`, median | 53, 52, 53 | 52, 62, 54 |
| Its p99 | 83, 95, 82 | 102, 122, 111 |
| `mix`, median | 6.1, 5.9, 7.1 | 6.2, 13.2, 8.3 |
| Its p99 | 19, 19, 37 | 17, 44, 29 |
| Waiting | 3, 2, 2 | 3, 56, 12 |

The one quiet pair is level, apart from a round's p99, which is now higher in all nine pairs.

## At the end of the round

| | 31de2fe4 | d8722907 | 31de2fe4 | d96e6034 |
|---|---|---|---|---|
| `round`, median | 56, 62, 68 | 63, 66, 69 | 54, 51, 55 | 51, 51, 50 |
| Its p99 | 89, 104, 103 | 117, 138, 132 | 85, 77, 88 | 101, 112, 105 |
| `mix`, median | 8.0, 14.5, 26.8 | 18.4, 20.7, 22.3 | 7.7, 5.1, 5.5 | 6.1, 5.9, 6.1 |
| Its p99 | 31, 47, 66 | 58, 59, 61 | 29, 12, 14 | 17, 16, 16 |
| Waiting | 6, 47, 142 | 95, 99, 90 | 11, 1, 1 | 3, 2, 1 |

The last two columns had a quiet host, and are the manual's. A round's median is level and its p99 about a quarter higher, which is still not traced. `mix` is about a tenth slower.

## A forest by levels

The forest and method are those of [0.5.0's figures](measurements.md#forests-of-050), on a quiet host. Figures are seconds, and each cluster grew the forest twice.

| | 31de2fe4 | 04da412d |
|---|---|---|
| The comparison's own levels, on fresh nodes | 11.7, 8.7, 8.9 | 9.2, 8.7, 9.3 |
| Again | 8.4, 7.9, 7.8 | 8.2, 8.1, 8.4 |
| `muster.sklearn`'s levels, on fresh nodes | 7.7, 5.4, 4.9 | 8.0, 5.7, 5.4 |
| Again | 4.9, 4.9, 4.3 | 5.3, 5.0, 4.7 |

The comparison's model had the same digest in all twelve runs. `muster.sklearn` is 2 to 10% slower in each pair, and its accuracy is 0.8496 against 0.8499. Its first pair also compiled its loops.
