# The first version

Commit 311fe3f7400d6633ea769d1fb85f484560af9ee9 is the first version, saved as the baseline for speed work. It was measured
in turn with the later commits of [the performance page](../docs/performance.md), on the same machine and by the same
commands. A figure is the median of three runs, with their range, unless it says otherwise.

| Target | Measure | First version | The later commit, in the same sitting |
|---|---|---|---|
| A1 | `round`, median | 122 ms (121-125) | 94 ms (93-96) |
| A1 | `round`, p99 | 254 ms (237-286) | 206 ms (203-242) |
| A1 | `round --bytes 65536`, median | 386 ms, one run | 389 ms, one run |
| A2 | `mix` at 300,000/s | p50 7.8 ms, p99 92 ms, p99.9 181 ms; one run of 25 s | 4.0, 56 and 122 ms; one run |
| A3 | `mix`, highest rate with a p99 of 10 ms | Not measured | |
| A4 | `hot`, thousand calls/s | 385 (358-398) | 506 (501-530) |
| A5 | `spread`, thousand calls/s | 399, one run | 488 (461-522) |
| A6 | `hot` on 16 connections, million calls/s | 1.33 (0.86-1.43) | 1.83 (1.75-1.97) |
| A7 | One caller, p50 | 0.67 ms (0.66-0.74) | 0.63 ms (0.62-0.73) |
| A8 | Barrier, last arrival to last release | 29 ms (26-30) | 21 ms (18-22) |
| A8 | Barrier, rounds a second | 47 (45-51) | 54 (54-58) |
| A9 | Worst wait at a kill | 1,282 and 1,398 ms, two runs | 315 and 369 ms |
| A9 | Worst wait at a silence | 915 ms, one run | 1,020 ms |

The ranges for one caller overlap, so that is no gain, and nor is there one for 64 KiB histograms. [The call path](call-path.md) has the changes behind the others.

The A9 rows are from another sitting, in turn with 9733d06, whose `bench` made the load for both: `mix --rate 150000 --warmup 4
--seconds 4`, with the hot counter's primary signalled 1.5 s in.
