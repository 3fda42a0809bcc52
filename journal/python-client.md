# The Python client

## One engine, and no thread

Workers are forked, frozen and thawed, which a background thread does not survive, and importing asyncio would take
much of a new process's 50 ms. So the engine does no I/O, and two drivers run it on the same non-blocking sockets. In the
blocking one, a waiting thread polls for all and hands the job on when it leaves. A lone caller never switches threads.
Each method is written once and returns a description of its request; a decorator has the driver run it, and is typed
so that the result is `T` or a coroutine of `T`. Neither a thread-based nor a wrapped-asyncio design was built.
A thread does [take turns between calls](bugs/idle-poller-stalls-puts.md) while a given-up take is waiting.

Python brought three problems that the Java client does not have:

- A task can be cancelled after its answer has come. The answer is then put back, so that an equal request gets it.
  Otherwise a cancelled `take` would lose an item, and a named client's repeat would run under a new number.
- `KeyboardInterrupt` can land between a write and its bookkeeping. The client then drops its connection
  rather than risk sending half a frame twice ([interrupts](python-interrupts.md)).
- A cloned process may keep its pid and monotonic clock. After a gap on the wall clock, the client pings before it uses
  its id.

## Beside the Java client

An earlier `python/bench/calls.py` and a twin in Java: one caller setting and getting a `value` on three local nodes, CPython 3.12.
Medians in microseconds, from one run before the change below. **The machine was busy**, with a load of 29 on 32 cores.

| Call | Blocking | asyncio | Java |
|---|---|---|---|
| set 8 B | 1,058 | 1,094 | 1,283 |
| get 8 B | 339 | 369 | 467 |
| set 1 KiB | 859 | 910 | 1,061 |
| get 1 KiB | 367 | 385 | 406 |
| set 64 KiB | 1,472 | 1,776 | 1,957 |
| get 64 KiB | 366 | 375 | 414 |
| set 1 MiB | 6,851 | 27,020 | 62,954 |
| get 1 MiB | 1,257 | 1,201 | 5,079 |
| set 16 MiB | 89,437 | 78,715 | 83,359 |
| get 16 MiB | 21,177 | 22,166 | 52,217 |
| set 2^20 longs | 16,458 | 15,457 | 21,772 |
| get 2^20 longs | 3,347 | 2,466 | 6,440 |

Three more runs, at loads of 90 to 137, varied several times over in both clients: get 8 B took 533 to 877 blocking and
537 to 3,396 in Java. They show no steady gap, and no ranking. 64 tasks on one connection made 27,867 increments a
second in the first run, and 6,612 to 20,954 in the others.

The calling thread's CPU time is steadier: 108 to 165 microseconds for an increment. Encoding 2^20 longs takes 0.5 ms
from NumPy and 20 ms from `array.array`; decoding takes 0.2 and 9 ms.

## Large results

The largest cost of the client's own was hidden by the table, whose earlier large calls had probably left the allocator
holding memory. In a process that only reads, each large reply was received into a fresh buffer. A connection now keeps
its buffer, at the price of holding as much memory as its largest reply. Milliseconds, old and new run alternately:

| get | Fresh buffer: CPU | Kept: CPU | Fresh buffer: wall | Kept: wall |
|---|---|---|---|---|
| 1 MiB | 2.7, 2.1, 2.3 | 0.6, 0.6, 0.6 | 6.0, 4.0, 5.3 | 3.2, 2.9, 2.7 |
| 16 MiB | 35, 29, 34 | 7.3, 8.9, 8.7 | 66, 54, 69 | 44, 39, 41 |

## A new process

The aim is a first result within 50 ms of the interpreter's own start. At first it was missed:

| Load | Compiled bytecode | Empty process | One call | Above |
|---|---|---|---|---|
| 29 | no | 17.2 ms | 67.3 ms | 50.1 ms |
| 87 | yes | 23.7 ms | 81.2 ms | 57.5 ms |
| 90 to 137 | yes | 21 to 26 ms | 83 to 95 ms | 62 to 70 ms |
| 161 | yes | 33.3 ms | 117.1 ms | 83.8 ms |

A later run with compiled bytecode, on cores of its own, gave 77.5 ms against 23.6: 54 above.

`-X importtime` gave 24 ms to `import muster` and 5 to the driver's `socket` and `threading`. Connecting and the call take 3 to 5.
`typing` took 13 with all that it imports. Of that, `enum`, `collections`, `functools` and `contextlib` are needed anyway, and
`typing` itself and `re` are not: about 6 ms. So `_typing.py` gives type checkers the real names, and the running program
stand-ins. A test checks that a first call loads none of those two, asyncio, ssl, inspect and NumPy.

Milliseconds above an empty program, which took 15 to 19. Each is a median of 21 alternating starts of CPython 3.11, on a busy machine:

| | With `typing` | Without |
|---|---|---|
| Compiled bytecode | 31, 38, 47 | 27, 31, 30 |
| None | 61, 59, 78 | 47, 55, 69 |

So compiling the package costs more than `typing` did. pip writes bytecode as it installs, but `bench/first-result` ran from the
sources, and wrote none where `PYTHONDONTWRITEBYTECODE` was set, as it was here. That may be part of the 53 ms that it had
shown. It now unsets the variable. Five alternating sets of it gave 42, 38, 37, 47 and 58 ms with `typing`, and 24, 42, 26, 34 and 28
without. Three sets just before, without it, gave 25, 37 and 44.

## What a round costs a worker

`python/bench/rounds.py`, with 16 worker processes, doubles and CPython 3.11, on the machine and cores of [Performance](../docs/performance.md) with nothing else running.
Three runs of 150 rounds each, on warm nodes. The CPU time is the median worker's, kernel included.

| | Median round, ms | A worker's CPU, µs a round |
|---|---|---|
| `round`, 4 KiB | 7.3, 7.1, 7.5 | 778, 805, 899 |
| `tasks`, 4 KiB | 10.0, 8.9, 9.7 | 978, 890, 997 |
| `allreduce`, 4 KiB | 2.2, 1.9, 2.2 | 302, 261, 314 |
| `round`, 32 KiB | 13.9, 12.0, 13.8 | 1,064, 976, 1,018 |
| `tasks`, 32 KiB | 12.7, 11.6, 12.9 | 1,351, 1,204, 1,385 |
| `allreduce`, 32 KiB | 2.9, 2.5, 2.7 | 363, 307, 346 |

So a worker computes for about a millisecond of a round, and is billed for 70 to 150 ms of waiting in a fleet of 6,000. With 16 workers, trips count and not bytes:
tasks take five against the barrier's four, and **at 4 KiB they take 1.3 times as long**. Fleets of 6,000 Python processes were not timed.

The profile is flat. A round makes about 660 function calls, or 800 with tasks, and no function has over 4% of the time but the encoder of values, with 6% in tasks.
Shortcuts for rows of doubles, null results, short hints, two-byte numbers and a chain's first sending were tried. In a loop of its own the best saved 2 µs,
and three alternating runs of each workload showed no difference, so none was kept. A large gain would need a compiled engine, and the client would no longer be pure Python.
