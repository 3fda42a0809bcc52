# Checking eras in a checkpoint's own trip

## The problem

Since release 0.6.0, a checkpoint [first asks](bugs/checkpoint-passes-lost-call.md) whether any group that its run has used has gone back in time.
That put a second trip before every store. With 6,000 workers of 4 KiB, the round with a checkpoint was the slowest, and the p99 of a round rose from
1.4 times the median to 2.0. On [48 machines](where-the-time-goes.md) such a round took 491 ms, against a median of about 320. The aim was 1.4 again.

## The options

Only the first was built.

| Option | Verdict |
|---|---|
| **The client says which eras it expects, and the home stores only if it finds those** | Chosen. A group that is still in the era which the client last saw has lost nothing, so no judgement is needed. If an era differs, the refusal names the present ones, and the client judges them as before. |
| Check beside the call before the checkpoint | A client does not know that a checkpoint comes next, and a group can go back in the time between. `noCheckpointCoversACallThatHasBeenLost` has just that order. |
| Check beside the store | This was the first design of 0.6.0. A worker that dies before it judges leaves a checkpoint over a lost call. |
| Send every era, and let the home ask where each ended | It saves a trip after a failover too, but costs about 12 bytes for each of up to 192 groups, and a second copy of the client's judgement. A digest takes 8 bytes. |
| A call of `$turns` that has the home store under its own identity | The state would escape the relay's bounds on memory, and the client would not witness the store's own era. |

The check and the store travel as an ordinary chain, so no log, snapshot or message between nodes changes, and the gain does not wait for version 7.
A welcome now ends with the node's highest version, so a client wastes no trip on a home of 0.6.0. A checkpoint of over 32 KiB still takes two trips,
because the home would have to keep it for as long as a group is down.

One thing is new for a caller. If a checkpoint's deadline passes while a group is down, the home has the store in hand, so Java now reports an unknown outcome
where it reported that nothing had happened. Python always did. `theHomeStoresNoCheckpointOverALossByItself` tests the new window, in which no client is left to judge.

## What it gained

Three nodes of 4 cores and 6,000 workers on 16 more ran the yardstick's round with 4 KiB, with a checkpoint every 20 rounds. Each run measured 12 s after 8 s of warming,
and the builds took turns on a machine of their own. Every total was exact. The host was busier during the first pair.

| | 0.6.0 | One trip |
|---|---|---|
| Median round, ms | 63, 58, 55 | 66, 55, 54 |
| Median round with a checkpoint, over the median round | 1.94, 1.70, 1.80 | 1.87, 1.56, 1.60 |
| p99, ms | 154, 115, 105 | 128, 88, 98 |
| **p99 over the median** | 2.43, 2.00, 1.91 | 1.95, 1.60, 1.80 |

So in the two quieter pairs a checkpoint adds about 32 ms to a round where it added 42, and **the aim of 1.4 is missed**. Python's workers were not timed.

## What is left

A scratch build that checks nothing bounds what any check can gain. It took turns with the new build on a busier host, where median rounds took 67 to 87 ms.

| Two runs each | No check | One trip |
|---|---|---|
| Median round with a checkpoint, over the median round | 1.43, 1.43 | 1.68, 1.67 |
| p99 over the median | 1.95, 1.54 | 1.98, 2.13 |

So even a free check would not reach 1.4. A round has two trips and the store is a third, in which 6,000 calls go to as many objects and nothing can be added up.
The check still costs a quarter of a round, which is more than I had guessed. Each store waits for a read of every group that its run has used, and I suspect that those reads queue behind the stores.

One flight recording of the nodes had 63 samples of Java code in a usual round, and 52 more in a round with a checkpoint. It does not show the kernel's share.

| Of those 52 | Samples |
|---|---|
| Applying entries, on primaries and followers | 29 |
| Within that, the joint records of crowds. This is probably the floors, which rise with each worker's next call. | 11 |
| Within that, the checkpoint objects themselves | 3 |
| Checking eras in the relays, of which the digest takes 4 | 10 |

Garbage collection added 1.6 ms over three nodes. The two rounds after a checkpoint are about as fast as others. In most runs the first checkpoints that were
measured were the slowest, by 20 ms or more, and those set the p99. Code that runs in one round of twenty may still be being compiled then, but that was not shown.

## Sharing the check

The design was out of the product for a while, until [seven stories](seven-stories.md) had been settled. Since then, checkpoints that reach a relay together, and have used the same groups,
share one check and one digest. That was not timed by itself. The same round as above took turns with 0.6.0 again, for 10 s each. The host withheld much of the processors' time
during all three runs of 0.6.0 and the second of the new build, so only the ratios mean much, and they may flatter the new build.

| | 0.6.0 | One trip, with shared checks |
|---|---|---|
| Median round, ms | 122, 97, 72 | 77, 120, 71 |
| p99, ms | 261, 217, 139 | 131, 216, 127 |
| **p99 over the median** | 2.14, 2.24, 1.92 | 1.70, 1.80, 1.80 |

So **the aim of 1.4 is still missed**, and sharing gained nothing that these runs can show. A third trip in a round of two costs about 1.4 even with no check, so the aim needs that trip to go.
These were weighed, and not built:

| Option | Why not yet |
|---|---|
| Trust a group's answer for some milliseconds | It could gain the check's quarter of a round at most. But a checkpoint could then cover a call that had already been lost, which the manual rules out. |
| Store without a record of the call | A store may run twice. But unrecorded calls are let in without room, so it needs a new rule of the log. I guess that it would gain 5%. |
| Raise a crowd's floors in one step | It had 11 of the 52 samples, or a tenth of such a round. |
| **Send the checkpoint and the next call as one chain** | The only one that removes the trip. A store that is superseded would have to break the chain, where it now answers false. And a program must not wait for its checkpoint before that call, which the yardstick's does. |
