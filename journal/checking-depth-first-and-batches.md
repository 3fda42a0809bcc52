# An independent check of depth-first forests, batched calls, and the late fixes for wrong answers

Someone who wrote none of these tested commit 17d902e9. The compiled loops and the executor's outcomes held. The faults lie in what is chosen before a tree grows,
and in two promises of the manual. Only the last row below was fixed here, and the others went to the code's authors.

## What was found

| Trigger | Seen | Without the trigger |
|---|---|---|
| 600 common ids fill 70% of the rows, the others occur once, all are 32-bit hashes, and their effect changes sign with another feature. Too few distinct values repeat, so the column is not taken for codes. | R² 0.155 beside scikit-learn's 0.721 | 0.788 as 24-bit hashes, and 0.970 with no rare ids |
| Weights from 500 to 1,500. Every tree draws every row, by either growth, as by levels in 0.6.0. | 0.468 to 0.509 beside 0.530 to 0.546 | 0.542 to 0.552 once divided by 1,500 |
| The same with `min_samples_leaf=20`, which levels apply to draws | About 5,100 leaves beside 240, and 0.03 to 0.06 short | About 370 leaves, and no shortfall |
| Rows of weight 0 have the target 0, and the others about 1.7e9. scikit-learn fails too. | R² 0.000 | 1.000 with those rows dropped |
| Weights of 1e-295 or 1e305 | A constant model, with only NumPy's warning | Right at 1e-280 and 1e300 |
| Targets of 1e-170, or weights of 1e100 with targets of 1e130 | The importances are NaN. | Right at 1e-150 |
| A gap that came from 0/0, whose sign bit is set | Files and memory give different models. | One model with `numpy.nan` |
| A saved index is named `level_2`, or has one gap, or repeats while one shard has ten rows | 1.000 out of bag on noise | Left out |
| A regressor with no limit on depth, on 9.4 million rows of 5 features or 4.4 million of 100, which are said to fit 2 GB | A worker took 2,324 and 1,980 MiB. | 1,554 MiB for the second at depth 20 |
| Each call waits for the one before it, and a worker dies. Its replacement takes a later call, so nobody is free for the lost one. 0.6.0 does the same. | Nothing moved for 40 s, with one worker and with two. | It ends with 1, 2 and 3 workers. |
| Java: after a timed-out `get`, a chain's call is repeated alone or in a shorter chain, or a lone call in a chain | 160 of 160 counted twice. | 0 of 200 in the same form |

The last one compared whole requests. Now a request is refused if any of its calls equals one of an unread request's, and none of the 160 counts twice.
This also refuses a different chain that shares a call with the unread one, since the client cannot tell that from a repeat.

## What held

| Tried | Result |
|---|---|
| 1,316 drawn tables: extreme and adjacent floats, codes at each size of a column, gaps, copies, up to 300 classes, weights and limits. An oracle sent the raw rows down each tree, and recomputed up to 400 nodes' weights, values and impurities. On 302 tables it also searched for better splits. 410 ran with Numba's checks of bounds, and 128 without the copy by columns. | Only the NaN importances above. Out-of-bag votes, pickles, `to_sklearn()` and shuffled rows agreed. With a doctored root, the oracle rejected 134 of 148 forests. |
| Four forests, from rows and from uneven files, on local and launched workers, with and without `storage=`. Each met four kills of workers, a pause, two kills of nodes and two of the driver. | Trees and out-of-bag votes equalled one process's, bit for bit. |
| A killed driver's file changed in one cell at the same size and time, also behind `simplecache::`, or the next driver named another label or weight | The new input's model |
| Nine runs of the executor, with about 135,000 outcomes: cancelling, `reuse=`, launched workers, edits of a module, and kills or pauses of workers, nodes and the driver | Each call had one outcome, its own, and no cancelled call began. The checker caught seven doctored copies of each record. |
| Inside batches: `sys.exit`, results that cannot be pickled or loaded, reused buffers, forks, and a call that always kills its worker. Also a living driver that is succeeded. | Only the odd calls failed, and no future hung. |
| 35 deployed types beside plain instances, on three nodes: sets of enums, fixed copies, records' constructors, queues' ties and `==` | None was fenced, and 33 were right or refused. The other two are comparators whose `a == b` branch returns -1 or counts its uses. A stored copy misses that branch. They were left as they are. |
| A named asyncio worker whose task a signal's handler cancels, in five ways | None of 1,040 cancellations made an add count twice. |

A first try of the last sent its signals so early that nearly every call was cancelled, which showed nothing. Tables that do not fit a worker, object stores and secured clusters were not tried under faults.

## The changed tests

| Change | Verdict |
|---|---|
| Forests' tests take the fixtures `growth`, `each_engine` and `in_shards` | No assertion, limit or seed is looser, and the test of kills still reaches the passes. |
| Tests that name `growth="levels"` and took no fixture | They now reach only the depth-first engine. The sharded one keeps 3 of its 15 comparisons with scikit-learn, and has lost those of rewritten files, saved indexes and the rolling upgrade. Its 12 unweighted tables still pass. |
| The tolerance for codes in 1% of the rows went from 0.01 to 0.092 | It follows the file's rule. But the table passes with no wide column at all, so it does not guard those. |
| A leaf's rows are counted by `apply` | As strict, since a parent's count is the sum of its children's. |
| `StatusPageIT`, `IdentityIT` and `OldMessagesTest` | As strict. They follow new words, a moved helper and a message of version 7. No existing test of `explain` changed. |
| `RoundTimesTest` no longer expects that a round which began before a snapshot goes untimed | Sound from version 7, whose snapshots keep the start. Those of version 6 do not, and this class no longer tests that case. |
