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

So a checkpoint adds about 31 ms to a round where it added 42, and **the aim of 1.4 is missed**. The two rounds after it are no slower than others, so freeing the
records below the new floors is not the cause. Python's workers were not timed.
