# Tasks that count once

Unless a section says otherwise, timings are from a 32-core machine that other builds kept at a load of 30 to 190. Those of tasks
that sleep repeat to within 5%. The others differed by a factor of two or three between equal runs.

## The problem

Named clients make a run right if every dead worker is run again under its name, and all run at once. Tried with real
processes, a worker that died for good left 399 of 400 trees and a closed barrier, a cap on concurrency deadlocked the barrier,
and one slow worker set the round time. Handing a task to another worker is easy. The hard part is that its writes go to
several groups, and that the second attempt may differ from the first.

## How a task's writes count once

| Option | What became of it |
|---|---|
| The task is a named client, and its calls are numbered in order for each object | Python orders a set of strings differently in each process. One attempt merges `a` and dies; the next merges `b` under the same number, then `a`. So `a` counts twice and `b` never. |
| The same, numbered by key too | A merge under the worker's own name counts once for each attempt. A frozen duplicate could add one long after the set was done. |
| Send the writes to the tasks' object, which keeps the first set and passes it on | Exact, but every byte of a round goes through one group, and cannot be combined on the way. |
| Hold the writes in the client, and chain them behind a commit. A successor finishes a winner that was cut off, matched by a plan. | Released in 0.2.0 (442e9e6), and wrong. One SIGKILL spliced a 52 MB model from two attempts in 3 of 3 runs. 15,000 tasks of 256 merges filled a small cluster with records that nothing freed. |
| The same, with every byte in the plan (4197f0f) | Right, but one worker's death aborts the set whenever attempts differ. |
| **The home node stages a batch of attempts, the set commits it, and primaries finish what a dead node leaves** (53b8fbb) | Built. Four replicated steps for a batch, where there were three for each task. |

Choices within the last:

- **Staged writes are ordinary objects,** with a name that pins them to their target's slot. Splits, images, backups, quotas and drops then
  needed no code. A hash tag could not do the pinning, since a name with a `}` in it fits in no tag.
- **Tickets, not tombstones.** A late copy of `stage` can come after its piece has been applied and removed, and a late `apply` after that.
  Remembering every batch in every group would be a record for each write again. Instead each staging gets a number that the slot never
  repeats, and the commit names those numbers, so the second copy can never be applied. A timer finds it, and the set says to discard it.
- **The set remembers only batches that are pending or were given up.** Any other that comes again has a task that is won.
- **A large attempt's receipts stay with its worker,** so no node holds state between its parts, and it may change nodes half-way.
- **Claims are idempotent by worker,** as a node's shared call has no record for each member. A renewal names its tasks: otherwise a stale
  claim from a node that the worker had left could be granted a task that the worker then renewed for ever without knowing of it.
- **Only an integer total must fit.** The node no longer has the members to run one by one, so a total that might overflow in some order
  is turned into one operand and checked exactly.

Counter-examples found on paper, beyond those that the design came with:

| What happens | So |
|---|---|
| A write is refused and its piece is removed. A second node that is applying the batch takes the missing piece for applied, and goes on to put "ready". | Later pieces are discarded first, then the set is told, and the failed piece goes last. |
| A task sets a key and then merges into it, and the merge is added to a total that lies before the `set`. | A write that can be combined never shares a step with one that keeps its order. |
| A slow upload's first parts are given up before its last arrives, every time. | The set keeps them while their worker renews its lease. |
| A backup is taken while a deployed type's write is waiting to run, and a restore drops waiting calls. | The piece notes each write's end, and makes the others again after a restore. |
| The node that holds a batch is cut off, but its workers' calls are waiting for no group, so nobody tells them to leave. | A stuck call of the node's own sends its members on. |

Ten bugs were planted, each with the tests and 100 seeds run on it. All were caught.

| Bug | Failing seeds | Also caught by |
|---|---|---|
| Won tasks are not checked | 28 | the set's tests, a story |
| A set is done at the commit | 25 | the same |
| A batch that was given up commits | 3 | the same |
| A pending batch is discarded | 3 | the set's tests |
| Nobody finishes a dead node's batch; nobody discards one | 10; 15 | a story |
| All turns are applied at once | 7 | a story |
| A refused batch's other workers are told that all is done | 7 | |
| Tickets are ignored | 0 | `StagingTest` |
| A second attempt in a batch adds its writes | 0 | a story |

## Failure

The limit is 10 attempts: with three workers in ten killed at random, 5 would abort one task in 400. A pause alone does not protect a task
from one broken worker, since the platform restarts that under a new name while the healthy ones are busy for minutes. So after three failures a
task waits for a worker that has finished one, for a number of leases that doubles. A lapsed lease is kept beside its task, and counts as a failure only
as long as it stays lapsed. Only the first of its tasks is blamed.

The set used to keep three sorted indexes, and sorted maps had been most of its time in a profile. Claims and wins now touch only hash tables, and one scan finds what has
lapsed or is late, when something may be due.

## Shapes are checked at staging

A merge of the wrong shape was refused only when it was made. On three nodes, from both clients, the waiter and every worker got `ABORTED` with the map, the key and both
shapes. But the wrong task's other writes were made: in one run a counter that each of four tasks raised stood at 4, with no task done.

Staging already looked up every key to reserve its room, so it now compares the shapes too. A piece remembers those of the keys that its map lacks.

| The merge differs from | What happens | Why |
|---|---|---|
| The map, or its own batch | The batch is discarded. Its home aborts the set if none of its tasks is won, and a wave's driver if its try still stands. | A duplicate that has lost may differ from the winner in any way. |
| Another batch's staged piece | It waits for that to be applied or discarded: for 2 s if its id is the lower, else for 10. | The other may be a duplicate, or a dead home's. Two batches can wait for each other in two slots. |
| A key that its batch may first set or remove | Nothing is checked. | Steps are staged side by side, so a group cannot know what comes before. |

The last row, a wait that runs out, and a piece's new keys past 4,096 for one map still meet the check when they are made. Keeping shapes at the set was
rejected on paper: it cannot know that a key has since been removed. A malformed merge had the same fault as a wrong shape, and is now refused in the same way.

`ShapeStoriesTest` caught five planted bugs: a batch ignores its own pieces, or does not wait for another's; both wait equally long; a loser aborts the set; and
a key that is set first is checked. The third passed until the story made the two batches cross, and then failed in one of its four runs.

## What cannot be caught sooner

**Any other refused write** leaves its batch partly applied. To undo that, a group would have to lock keys from staging to applying, against ordinary calls too, or keep old
values. A trial at staging would miss overflows and deployed types. And little would be gained: the batch's tasks are never
counted as done, no later write of theirs is made, and the set stays aborted, so its output is as partial as that of any other aborted set.

**A late write** does not exist until it is made. Java's blocking `run` cannot even see a returned future: for `task -> pool.submit(...)` an overload that takes a
function is ambiguous with one that takes a consumer, and making either the more specific picks it for every lambda. Binding writes to the body's thread would break
parallel streams and still find the late ones late. Refusing an attempt with no writes would break tasks that write only to a file store. So the aim is that no late write
goes unheard. Java's abort went through the worker's own client, which is usually closed by then, and the worker could be told "all done" before its abort landed.
The abort now has a connection of its own, the writer waits for it, and a worker that knows of a lost write fails.

## Waiting and duplicates

An idle worker is never handed a task, since it may be dead, and each such grant would cost a lease. It is told to
claim again, and twice as many are woken every 50 ms until one does.

Batches made duplicates dangerous. With 6,000 workers and 32 KiB on an overloaded machine, every task looked late, each duplicate that won had
a whole batch sent again, and that made the rest later still: a round took 13.8 s at a load of 78. Three changes, measured together, brought it to 2.2 and 2.5 s at loads of 55 and 86. Nothing
is late until first attempts have stopped arriving, for a time that grows with the open tasks. Duplicates, resent attempts and first attempts
go in separate batches. And a second attempt at a task joins the first's batch with no writes, where it used to end that batch.

A count can end a batch only if the node handed out all its tasks. After a node died, each of its workers looked like the last at their
new homes, and went as a batch of one: with 2,000 workers, such rounds took 5.7 to 7.8 s against a median of 0.4 to 0.7.

A soak with a kill every 12 to 20 s then showed rounds of 7 to 23 s. After a restart, clients drift back to their old node a few at a time, and send their
unanswered attempts again. About 15 of those won during each try of a batch of 1,200, so it was refused 19 times in a row. Halving a refused batch would end that
after three or four more uploads. Instead the set keeps a refused batch's tasks for that node's next batch, for a second or two, and refuses the rivals.

The rest of this section was measured on 0.2.0.

300 workers, three of them ten times slower, did six levels of tasks that sleep for 160 to 240 ms. Three runs each:

| Tasks for each worker | None slow | Slow, with duplicates | Slow, without |
|---|---|---|---|
| 6 | 8.2-8.3 s | 8.6-8.8 s | 12.7-13.6 s |
| 3 | 4.3-4.4 s | 4.8-5.0 s | 13.0-13.5 s |
| 1 | 1.5-1.6 s | 2.7-2.9 s | 12.2-13.4 s |

Duplicates added at most 0.3% to the attempts. With one task each, the aim of 1.3 times is missed, and no rule can meet it
honestly. N tasks fall to 0.99 N useful workers, so somebody does two in a row, and k equal tasks each become k + 1. Tasks of 160
to 240 ms leave a best case of two short ones against one long one, 1.33 times, for a scheduler that knew the times beforehand.

Duplicating sooner was tried with `bench/SlowWorkers.java`, three runs each after one to warm up:

| A task is late after | Tasks for each worker | None slow | 1% slow | Ratio |
|---|---|---|---|---|
| 1.5 times the mean | 1 | 1.59-1.91 s | 2.87-3.18 s | 1.8 |
| The mean | 1 | 2.27-2.38 s | 2.46-2.58 s | 1.1 |
| **1.5 times the mean, and 1.25 times the latest** | 1 | 1.54-1.74 s | 2.88-3.00 s | 1.8 |
| The same | 2 | 2.94-3.04 s | 3.52-3.74 s | 1.2 |
| The same | 4 | 5.71-5.75 s | 6.06-6.40 s | 1.1 |

The eager rule meets the ratio mostly by spoiling its denominator: a worker that runs a needless duplicate comes late to the next level,
where somebody must then do two tasks. It gains 15% with slow workers and loses 45% without, so it was not kept.

## What a round costs

`muster bench tasks` against `bench round`, with 6,000 workers and doubles, on three unpinned nodes of four processors each, at a load of about 25.
Two runs each, in turn:

| Merges | Tasks, median ms | Barrier, median ms | Ratio | The nodes' CPU for a round, ms |
|---|---|---|---|---|
| 4 KiB | 94, 87 | 107, 104 | 0.9 | 765, 657 against 953, 875 |
| 32 KiB, the workers' young generation at 4 GiB | 230, 244 | 181, 196 | 1.3 | 1,619, 1,683 against 1,468, 1,749 |

- With the bench's usual 1 GiB, one run at 32 KiB had a median of 354 ms and a p99 of 1.9 s. A task must copy its arrays, since its body may change them,
  so one process holds 384 MB of copies through a round, and its collector stalls. With a second copy for the call, the median was 1.4 to 3.5 s.
- The read was a third round trip, and a profile was mostly sockets. Sending the value with the news that all is done took the nodes' CPU for a round of 2,000 workers from 1.2
  times a barrier's to about 1.1, and the workers' from 1.4 to 1.2. The load was 65 to 100, so the times say nothing.
- At 32 KiB, staging a node's 16 MB of totals takes 60 to 100 ms after its last attempt, on one thread. The next section deals with that.
- A worker could begin last round's task without waiting for its claim. That saves a trip only for tasks of a few milliseconds, and runs bodies for sets that are over, so it was not built.

## Catching up with the barrier at 32 KiB

On a quiet machine the round with tasks took 272 ms against 164. Three causes were found, and fixed in this order:

| Cause | Change |
|---|---|
| Tasks copied their arrays, where plain merges could lend, so the workers' collector stalled. | Their writes borrow too (41e059db). |
| One thread encoded a node's 16 MB before the first piece left, while the logs stood idle. | All its relays encode, and each piece leaves at once (f5cd3cf4). |
| Each node staged its own totals, so a round logged three times what a barrier's does. | Primaries add up the nodes' last batches, which then commit together or not at all (223cf8f0). |

They were timed only together. The machine and cores were those of [Performance](../docs/performance.md), with nothing else running. Old (764282ed) and new took turns,
on a fresh cluster each time, and each figure is from 2 or 3 seconds. `bench tasks` checks every total in the new version, and did not in the old.

| Doubles, 6,000 workers | Tasks, median ms | Barrier, median ms | Tasks' log, MB a round | Barrier's |
|---|---|---|---|---|
| 32 KiB, old; the barrier ran first | 1,683, 280, 262 | 419, 236, 207 | 72, 44, 49 | 22, 16, 15 |
| 32 KiB, new; the barrier ran first | 159, 146, 153 | 238, 152, 189 | 13, 13, 13 | 15, 17, 15 |
| 32 KiB, new (4a561d45); tasks ran first | 452, 219, 202 | 221, 163, 147 | 18, 13, 14 | 21, 14, 15 |
| 4 KiB, new; both warm | 73, 63, 71 | 68, 66, 68 | 5.0, 4.8, 4.9 | 5.1, 5.7, 5.5 |

Whichever runs first pays for the cold nodes, though it has 5 s to warm up. Over all six runs the medians are 180 and 176 ms. On warm nodes they are 153 and 163. **On cold ones tasks
take 219 against 189, and their worst run 452.** Why they warm up more slowly was not profiled. They have more code to compile, so ahead-of-time profiles are the next idea.

## What one task costs

A run of 60,000 tasks was reported not to finish in a minute, without its command. `bench/ManyTasks.java` looked for the cause. Nothing grew with the
size of the set: with 64 to 6,000 workers it took 1 to 8 s on a busy machine, also with batches, with a map for each task, and with 60,000 workers on shared connections.
With 32 KiB for each task it took 4 to 8 s, and once 21 s at a load of 78. But 8 workers did only 1,000 tasks a second, and one worker 100. A task took five replicated trips in a row: claim,
stage, decide, apply, and telling the set.

While tasks are left to hand out, the set cannot be done. So the node now claims while it applies, and does not wait for the set to be told, which leaves three trips.
But a `status` read just after a task then sometimes showed it as still being written, which a test caught. So the node waits for the set again: that is four trips, and the figures below are for three.
The worker still gets its next task only after its writes have been made, since that task may read them.

| Tasks a second, in the third set of each run, on the quiet machine | Five trips | Three |
|---|---|---|
| 1 worker | 298, 331, 353 | 388, 459, 390 |
| 8 workers | 1,317, 1,497, 1,542 | 2,108, 2,241, 2,038 |
| 600 workers, 60,000 tasks | | 83,000, 89,000, 75,000 |

The newer runs' nodes had done two more workloads before, so they were warmer. **One worker would still need 150 s for 60,000 empty tasks,** and `batch=` saves it nothing,
since it waits for each finish. The next idea is to send a batch's finishes without waiting. It was not built, because it changes what workers can rely on: a task could miss the
writes of the one before it, and leaving a `with` block would no longer mean that the task has counted.

## Tasks that stay with their data

Over 100 levels, each of 32 workers touched 61 of 64 shards. Now a claim names the tasks that its loop did in the last set of that size. The client
keeps that, so the cluster holds nothing between sets. With only a grace, an uneven first round would stay uneven whenever tasks are shorter than the
grace, since the worker with two gets to its second before the idle one may. So a worker that has had no task takes another's last at once.

## What went wrong

- Renewals first had the lease as their deadline, and a new one went out in each third of it. On a slow simulated disk they
  came faster than the node answered, and a task took 40 s. A worker now has one under way at most.
- A named client replayed its reads by position, so the rerun of a worker read an earlier level's weights inside a later task.
  Calls made during the loop are now outside its program.
- That first applied to all the client's threads, so another thread's changes were made again in a rerun. Now it applies to the loop's own thread,
  coroutines and callbacks, and to reads on any thread: a task's helper thread must not be replayed an earlier level's weights.
- A Python iterator cannot see that its loop threw. Behind a kept `enumerate`, a retry loop committed half a task, and after a `break` the lease was
  renewed for ever. A retry asks from the same frame and instruction as a normal step, so nothing tells them apart afterwards. Tracing
  the frame would, but slows the body and displaces debuggers. An explicit `finish()` would make every loop longer. So the iterator
  read its caller's bytecode, and worked only if it was made in the expression of the `for` that drives it. 25 forms of loop were tried on Python 3.9, 3.11, 3.12 and 3.14.
  It still finished tasks early under `pool.map` and refused `tqdm.auto`, so it was replaced by `run` and `with task:` (e590659).
- A commit that claimed nothing had the usual deadline of 30 s, so a worker that was frozen for longer in mid-commit failed on waking. It is now a wait.
- A slow worker with a batch of 50 tasks of 0.5 s went on for 21 s after another had ended the set, since a lost attempt was answered like a won one.
  A loser now claims again, which already gives a worker what it still holds. So winners pay nothing, and the set needs no new call.
- Deleting a set freed its name, so a late worker did it all again. Keeping it as done would silently skip the tasks of somebody who meant
  to use the name again. Nothing tells those two apart, so both get an error.
- The JDK closes a child's output when the child exits, so `muster tasks` got a varying part of what its background children printed. The output now goes through `cat`.

## Room for a sparse merge

A task's sparse merge reserved at most eight times its bytes when staged. A new key needs its whole dense vector, so a full node refused the write
when it was applied, and that aborted the set. None of these options was timed.

| Option | Why not, or why |
|---|---|
| Always reserve the dense size | A merge into a key that exists needs none of it, and would be refused for nothing. |
| Wait for room when applying | The set would hang on a full node, with no message. |
| **Reserve the dense size for the keys that the map lacks** | Chosen. The group looks only if the write could need over 64 KiB more than eight times its bytes. A key that is removed between staging and applying can still abort the set. |
