# Slow calls, long runs and large states

Each figure is one run on a 32-core virtual machine. "Busy" means that other work kept all its cores full.

## The generator was part of the tail

At 50,000 calls a second, latency grew steadily to seconds, whatever the cluster did. One thread paced those calls and
wrote each to its socket, and managed about 44,000. With a thread for each 15,000, p99 fell from 1,422 ms to 5.7 ms. Earlier
open-loop figures, those in [collector](collector.md) too, ran near that limit.

## `mix` at 300,000/s: missed

| | p50 | p99 | p99.9 | Time taken by the host |
|---|---|---|---|---|
| First version, 14 s | 8.3 ms | 104 ms | 141 ms | 0.3% |
| Smaller young space, every branch compiled, 14 s | 5.3 ms | 44 ms | 79 ms | 0.1% |
| Default settings, 12 s | 33 ms | 136 ms | 207 ms | 6% |

The aim is a p99 of 10 ms. The best single seconds had 11 to 14 ms. A node thread, three relays, the log's writer and
the compiler share four cores, and the first snapshot adds a spike. Five minutes, and the highest rate that keeps 10 ms, were
not run; at 150,000/s single seconds had 5 to 27 ms. Next: warm the rare branches, then make a snapshot's steps shorter.

## Beside large merges and a slow disk

`mix` at 50,000/s on 300,000 objects, for 4 s: p99 was 5.7 ms alone, 6.0 ms with one node's syncs delayed by 50 ms, and
31 ms beside 93 MB/s of 1 MiB merges. The last misses the aim of twice. It was not profiled. Small entries share the log's
syncs and the node thread with large ones, so the next idea is to sync large entries in a file of their own.

## Long runs (busy)

- `churn` for 24 minutes, 1.45 million clients: from the second minute the live heap stayed within 283-292 MB, and the
  disk went up and down below 612 MB. After the drop the heap was 10 MB.
- Ten runs of `mix` on 300,000 objects, each dropped: the heap after each rose from 13 to 19 MB, and by 1 MB over the last
  four. The disk rose to 268 MB, about the size of the eight spare log files.

## Large states

- 3 million objects: 754 MB live, and 5.5 s from starting three killed nodes to an answer.
- 30 million objects (busy, heaps of 18 GB): 6,975 MB live, 100,000 calls a second with no election, restart in 33 s.
- A map of 1 GiB (busy): filled in 17 s. A wiped node was refilled in 17 s, while one caller's merges waited 47 ms at worst.
- `bench methods` (busy): no method's time grew faster than its data. A `put` took 1.4 ms with 1 key and 1.6 ms with
  10 million; writing 16 MiB took 150-300 ms; `all` of a million keys took 410 ms. Nothing was changed.

## A new process's first result

Of nine starts each, Java took 152-192 ms (median 168). Python took 73-107 ms (median 85) against 48-72 ms (median 57) for
an empty program. That interpreter loads several standard modules as it starts, so a bare one may show more than 28 ms.
