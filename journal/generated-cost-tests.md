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

## An independent review

The tolerances had been set after seeing the data, so a reviewer who had not written the tests planted other faults, one in each place. The tests of forecasts and twins were read, and not planted in again.

| Planted | Result |
|---|---|
| A counter's `add` keeps 48 bytes, or its `set` 500 | Both are caught, by the weight. |
| A value weighs a quarter too little | Caught, by the weight. |
| A checkpoint weighs a tenth too little | Missed, as the tolerance of a fifth says. |
| A map's merges reserve a quarter too little | Caught in 13 usages. |
| A new round reserves half of its sum | Caught, also in the two usages that are listed as undercharged. |
| A grant of tasks reserves nothing | Caught, by 755 to 8,055 bytes a call. |
| A queue's `put`, a roster's party or a semaphore's lease reserves nothing | All three are missed. Each keeps no more than its place in the log prepays and the slack allows. |

**Verdict on the generated tests: they can fail, and their tolerances stand.** The main slack, `Room.SLIGHT_BYTES`, is the product's own bound and was not fitted. The fitted ones are 3%, 4 KB a series and a fifth of the weight.
A fault of a quarter showed through each. These are the things that they do not show:

- A reservation that is needed only so that a full node refuses the call. Such a call is prepaid, so removing its reservation changes no charge.
- One costly call among many cheap ones, since a series is judged by its mean.
- A charge or a weight that is too high.
- Growth up to 768 bytes in any series of a listed usage, since only its worst series is held to the range.
- Deployed types, the system's types, and the rules of version 6.

**Verdict on `TaskSetTest`'s bounds, which went from 500 to 760: they are as strict as before.** They show that an ended set drops its schedule. The fixed part of a set's weight rose by the same 260 bytes, from 80 to 340,
so the room that is left for anything else is unchanged. With the schedule kept on purpose, both fail.

**The nine undercharged usages were left.** Three ways to mend them were considered, and none was built:

| Way | Why not |
|---|---|
| Reserve the tables | A full node would refuse the `receive` that drains it. |
| Charge them afterwards, with `chargeUnforeseen` | A charge of over 256 bytes that passes the ceiling puts off the group's ordinary calls. A queue makes its tables again whenever it has had no lease, so any `receive` could stall its group while a replica catches up. |
| Weigh them in advance | Every idle queue would weigh several times what it takes, and a cluster may have millions. It does nothing for rounds, of which one object has many. |
