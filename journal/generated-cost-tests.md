# Generated tests of what each method costs

Each method reserves its room by hand, a forecast repeats that sum for tasks' writes, and `bytes()` repeats it again for the node. These copies
caused 49 bugs in the work on 0.6.0. Nothing compared any of them with the real heap.

## The design

`Usages` has one or more generators for every declared method, and a method without one fails the test. Each is crossed with up to 32 kinds of
argument, with one object or many, and with an unnamed client or named ones. A series makes 150 small calls or 12 large ones, so that tables grow.

| Test | What must hold |
|---|---|
| Charge | The heap that a series keeps is within its charges, what its place in the log prepays, and what the weight had counted ahead. The slack is 3% and `Room.SLIGHT_BYTES` a call. |
| Weight | The group's heap is at most a fifth above `view().bytes()`. |
| Forecast | Applying staged writes charges nothing more, whether they were staged together or apart, and the heap is within what staging paid. |
| Twin | A replica that is reloaded after every call gives the same answers, charges and digest. |

## Wrong guesses

- JOL's `GraphStats` follows weak references, so every large value seemed to take twice its weight. `StrongHeap` walks by itself, with JOL's sizes and offsets.
  It is also faster: a first survey took 12 minutes of CPU with JOL's walk, and 5 with this one.
- The first survey ran without compact object headers, which nodes use.
- Comparing only differences blamed a merge into an unpacked array for 490 KB. The map had counted that when the array was stored.
- The first generators sent arrays whole, and clients pack them. Now one payload is whole and the rest are as a client sends them.

## What they found

Figures are bytes for each call.

| Fault | Heap | Paid or weighed | Fix |
|---|---|---|---|
| The last party of a broadcast of 560 KB has a second copy recorded | 560,700 | 237 | It is charged, from version 7. |
| A new set of tasks | 2,877 | 1,007 | From version 7, a type adds `tableBytes` to the charge and the forecast of a new object. |
| A new allreduce, barrier, queue or semaphore | Up to 1,495 | 260 to 740 | The same. |
| A staged `set` or `put` of an unpacked array takes room for eight bytes an element, which nobody forecast | | | It is forecast, from version 7. |
| A merge of 200 blocks of two elements: each term's buffer had grown by a trailer | 71,012 | 56,022 | The buffer starts large enough, which leaves 57,400. |
| A staged write to each of many maps, for the check of shapes | 603 | 330 | The tables are weighed. |
| Sets of tasks, open rounds, rosters and an allreduce's reason for an abort | Up to 1.5 times their weight, and more for a long reason | | The weights were raised. |
| A staged read left its result in the pool until the next one | Its result | 0 | The pool lets it go. |

Weights are not replicated, so they needed no version. No twin differed.

## What is left

Nine usages keep between 256 and 768 bytes more than they pay, and `MethodCostsTest.UNDERCHARGED` holds them to that range. They begin a round of an allreduce,
or make an object's first lease, waiter or commit. The group's weight counts those bytes, so only a burst between two offers of room can overshoot.
Reserving them would let a full node refuse the calls that drain it. It would also make each small round wait for a ceiling, which is low while a replica catches up.

## Planted faults

| Planted | Caught by |
|---|---|
| A latch declares `reset` | The test of generators, and `MethodTraitsTest` |
| An allgather does not reserve its table of parties | Charge, by 3,427 bytes a call |
| A round's forecast leaves out the fingerprints | Forecast, in both forms |
| A barrier's charge depends on a field that a snapshot lacks | Twin |
| `await-round` is not listed as a wait | `MethodTraitsTest`, and the generated calls, which did wait |
| Java's client forgets that `peek` reads; Python's takes `init` for a read | `MethodTraitsTest`; `test_method_traits.py` |

## One list of traits

One list in `protocol` could serve all the Java code, but Python would still need a copy, and the lists are in five modules that were being rewritten.
So `testing/method-traits.txt` has a row for each method, and a test in each language compares the lists with it. They differed only for calls that a client makes for
itself: Python's client knows that a checkpoint's `load` reads, and that `try-receive` and `let-go` concern leases, and Java's does not.
