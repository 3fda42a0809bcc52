# The first version

Commit 311fe3f7400d6633ea769d1fb85f484560af9ee9 is the first version, saved as the baseline for speed work. It was measured
in turn with later commits, on the same machine and by the same commands. A figure is the median of three runs, with their
range, unless it says otherwise.

## Beside 818bd7e and 83d0d6f

These runs had 4 to 8 s of warm-up.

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

## Beside 03b5135 and 476e674

These had 8 s of warm-up, and the commands of [the performance page](../docs/performance.md). A1 and A4 are beside 03b5135, and each
side used its own client. A2 and A12 are beside 476e674, whose `bench` made the load for both. In the first of those three
pairs the host withheld several cores, which gave the high end of each range of times.

| Target | Measure | First version | The later commit, in the same sitting |
|---|---|---|---|
| A1 | `round`, median | 124 ms (113-125) | 50 ms (45-55); 78 (76-79) one by one, as the first version does it |
| A1 | `round`, p99 | 216 ms (216-248) | 85 ms (73-109); 122 (110-125) one by one |
| A1 | `round --bytes 65536`, median | 357 ms (341-676) | 151 ms (142-154) |
| A2 | `mix` at 300,000/s for 10 s, p50 | 9.6 ms (4.7-41) | 3.9 ms (3.7-66) |
| A2 | Its p99 | 207 ms (130-295) | 15 ms (15-305) |
| A2 | Its p99.9 | 277 ms (164-386) | 31 ms (27-410) |
| A4 | `hot`, thousand calls/s | 414 (409-415) | 571 (558-572) |
| A4 | The nodes' processor time for a call | 21.7 µs (21.7-21.8) | 18.9 µs (18.8-19.5) |
| A12 | A node's live heap | 754 MB (754-756) | 745 MB (744-756) |
| A12 | Restart, until serving | 5.0 s (4.4-5.9) | 4.8 s (4.3-5.3) |

Memory and restart gained nothing, and in the pair with cores withheld nor did `mix`. The first version's A3, A10, A11, A13 and A14
were not measured; it has no Python client.
