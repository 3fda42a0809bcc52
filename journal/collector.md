# The collector and the compiler

## The problem

A node holds 3 million objects, 13.7 million on the Java heap, and should answer 300,000 calls a second with a p99 of
10 ms. Early runs had p99s of hundreds of milliseconds, and the collector was the suspect. That guess was mostly wrong.

Unless stated, figures are from a 32-core virtual machine, three nodes on 4 cores each. Its host took 1 to 4% of its time
away. Each variant ran once, so trust only large differences.

## Collectors

`mix` at 300,000/s, 12 s after a warm-up of 5 s, with the generator under Shenandoah. A node allocates about 350 bytes
a call, nearly all of it packets and log entries that die at once. The variants were flags, so they have no commits.

| Node | p50 | Each second's p99, seconds 6 to 10 | Pauses |
|---|---|---|---|
| G1, goal of 10 ms | 8.7 ms | 17-26 ms | 77, 39, then 3-11 ms |
| G1, young space of 192 MB at most, tenuring after one collection, heap touched first | 21.3 ms | 34-48 ms | 10, then 3-4 ms |
| Parallel, the same settings | 8.7 ms | 22-39 ms | 3-8 ms |
| Generational ZGC | 17.8 ms | 29-42 ms | not logged |
| Generational Shenandoah | 21.5 ms | 32-60 ms | under 0.4 ms |
| Shenandoah, 3 GB, heap touched first | 10.5 ms | 20-45 ms | under 0.2 ms |

Collectors without pauses did not lower p99: the four cores are full, so their work comes out of the calls' time. They
also took four seconds to work off the start's backlog, against two. Parallel would stop the node for the whole of an old
collection, and risk an election. G1 stays, with the second row's sizes but not its touching: its long pauses came from
copying newly loaded objects again and again. That row's p50 did not recur; with those sizes a later run had 5.3 ms.

## Pauses

Under `mix`, a pause of 3-6 ms copied under 1 MB. Most of it went in scanning some 20,000 cards of old objects that calls had
changed. `G1RSetUpdatingPauseTimePercent=1` has that done between pauses, and the young space may now grow from 96 to
384 MB. Over five minutes most pauses took 1-3 ms, one every 3 s. `round` had medians of 51.8 and 51.2 ms with the first
version of these settings, against 52.2 and 52.4 without. A fixed 384 MB paused for 208 ms while objects were loaded. That
still takes 40-125 ms where the host has yet to supply the memory, and 15-35 ms where it has.

## Layout

`mix`'s objects take 744 to 754 MB live, with compact headers: 401 MB of longs, 100 MB of names and keys, 96 MB of
wrappers. Thirty million take 6,975 MB. Young pauses do not depend on them, since merges and adds change longs and not
references. A layout off the heap was therefore not built.

## The compiler

All six variants had one spike, with a p99 of 150 to 430 ms, about 16 s into the load, which is when the log is long
enough for the first snapshot. C2's threads were busy then. C2 leaves out branches that it has never seen taken, so the
first snapshot, or the first failover, throws away the compiled call path just when it is needed.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes it compile every branch:

| | Only those seen | Every branch (kept) |
|---|---|---|
| Deoptimisations on a survivor in the 3 s after a kill | 81 | 7 |
| Worst wait at that kill, `mix` at 150,000/s | 267 ms | 189 ms |
| Worst wait at the first snapshot, `mix` at 300,000/s | 293 and 422 ms | 125 ms |
| `round`, rounds a second | 10.2 | 9.3 |
| `hot` on 16 connections | 1.23 million/s | 1.10 million/s |

The gain comes once for each rare path in a process's life, and the cost of a tenth is paid on every call of the main job.
So the flags were at first left off. The next idea is to get both: run a snapshot and a failover on a
small cluster in memory while the node starts, so that the profile has seen those branches. JDK 25's cache of profiles
might do the same at build time. Neither was tried.

Snapshots now [start early](images.md#when-and-how-fast), which removes their spike without the flags. The flags alone had
not: a branch that names a class not yet loaded is left out regardless. Measured again, `hot` on 16 connections did
1.95-2.10 million a second with them (three runs) and 2.26-2.30 without (two runs).

They are now on. Chains gave `round` room, and it no longer shows a loss: 57-59 ms against 55-68 in three pairs. A
[killed primary](failover.md) cost a p99 of 82-119 ms against 177-279, and the stall after a failure matters more to a
training run than the last tenth of throughput on shared connections.
