# Chores in queues, in place of teams in step

## The problem

On 512 workers, 65% of a large forest's billed time was waiting or idle ([forests on many machines](forests-on-many-machines.md)). A [team](forest-teams.md) went through its rounds
at its slowest member's pace, trees were dealt beforehand, and a worker either computed or used its link. One machine shows the same: `python/bench/uneven_fleet.py` holds each worker's
link to 57 MB/s and runs some workers at half speed. With two of twelve slowed, eight workers were idle for the last third of the growing.

## The limit

A drawn row is written once and read once for each tree. With 100 features that is 0.63 × 2 × 102 = 129 bytes for a row and tree, or 2.3 µs at 57 MB/s. All the arithmetic is about 1 µs.
So the link is the limit, and it must never be idle.

## The design

There are no teams. Several workers hold each share, and each share has a queue of counts and a queue of moves. Packs need no share, and have one queue for all.
A worker has a thread for each queue. So it computes while its rows travel, and a slow worker only does fewer chores.

A tree's steps are written in order, for a *captain*: a thread of any worker that posts a step's chores, waits for an allreduce to which each chore contributes, and decides.
Only the captain reads the totals. It notes each outcome in the store, so another carries on without repeating a chore. Chores, batches and seats are held under a queue's leases,
which end at once when their worker dies. Any chore may run twice, and two captains may have one batch, so no timing decides a bit of the model.

| Choice | The other way | Why |
|---|---|---|
| Queues and an allreduce | The store's teams, with two groups in flight | A team's level still needs one named holder for each share. Here any of ten holders will do. |
| Captains on workers | The driver as the scheduler | It would make a call for each share and level, and nothing would grow while it was dead. |
| A worker takes the oldest free seat, and the first seats cover the table once | Its call's number names its share | A throttled fleet would leave shares without a holder. Those that have none get visitors. |
| Rows descend from the root in every count | Remembering each row's node | The next count goes to another holder. A faster loop made up for that. |
| A child leaves the top when its own rows fit | When its parent's do | It halves the top's nodes. Weights cannot stand for rows, so a weighted table keeps the old rule. |

## What each change gained

The model was the same in every line of a table. "Here" is seven cores of a busy machine, for workers and nodes together, with one run each. Times are of growing alone.

| Change | Where | Before | After |
|---|---|---|---|
| Queues in place of teams, with children that leave early | Here: 12 workers, 2 slow, 2.2 million rows, 36 trees | 53 s | 28 s |
| The same, with the next line's loop | 512 workers on 128 machines | 153 s | 79 s |
| Rows go down a top in tiles, by partition | CPU for a row and tree: counting; moving | 820; 190 ns | about 450; 110 ns |
| Huffman codes for moved rows | Bytes of a row: the night's table; uniform features | 102; 102 | 88; 94 |
| The same | CPU for a moved row | | 250 to 390 ns more |
| A worker leaves packs to others while its share's moves are behind | Here: 8 workers, 1 slow, 20 MB/s, one holder of each share | 94 s | 70 s |
| An idle worker takes on a share that is far behind | The same, where the links allow 42 s | 70 s | 58 s |

**The first version kept its trees in step.** It had 64 lines, each of which grew a top, moved its rows, and began the next. I expected them to drift apart. On 512 workers they never did:
all counted for 15 s with idle links, all moved, and all counted again. While they counted, the nodes' own links were full, and a count spent 123 ms in calls for 84 ms of arithmetic.
The last 15 s waited for single chores, since a step's longest move took 9 s and its median one 2.

So a batch now passes through two queues. A few tops grow at a time, as far ahead as they like, since they take no storage. A bounded number of batches move.
A worker has two threads that count. Subtrees are larger, which saves about a third of the histograms. Near the end, a step's last chores are posted again.
And the driver fetches four trees at once, as it had needed 25 s for those that it keeps. These went in together, and were not timed one by one.
Here, that version was at first slower than the one before (70 s against 64, with 16 workers). Its layout happened to give each share one holder, two of them slow, which led to the table's last two lines.

## All together

On a quiet machine of 32 cores, 27 workers with links of 57 MB/s, three of them slow, grew 54 trees on 4.8 million rows. Old and new ran in turn, and gave one model.

| | Seconds of growing | Workers' CPU seconds | A node's log, MB |
|---|---|---|---|
| Teams | 74.4, 70.3, 69.8 | 474, 340, 333 | 49, 54, 49 |
| Chores | 30.2, 30.3, 30.3 | 399, 386, 377 | 138, 141, 140 |

The links allow 21 s. The price is a seventh more CPU, and nearly three times the log, as each share's histograms are logged.

On many machines, with one run each on hosts that withheld more CPU than before:

| Fit | Seconds | Of which growing | What set the pace |
|---|---|---|---|
| 51 million rows, 128 trees, 512 workers | 90, from 168 and then 96 | 69 | A step's longest move took 14 s and its longest pack 8, as medians. Eighty moving batches were too few for that. |
| The night: 100 million rows, 500 trees, 1,000 workers | 304, or 6.1 µs for a row and tree, against a target of 3.2 | 232 | Each of 150 storage servers carried 42 GB, about 220 MB/s throughout, so their links were probably the limit. In the last 20 s only a few moves were still being written, and closing waits for those. |
| The same rows, 32 trees, 6,000 workers that share cores | 208 | 92 | A level's coordination took 0.9 s at the median, and 2.0 s at the ninth decile. |

So the second version gained far less there than I had expected from overlapping counts with moves. They did overlap, but single slow transfers grew longer with the load.

## Churn

Eight workers of 2 GiB on one machine grew 112 trees on 8 million rows, with links of 57 MB/s.

| | Seconds | Workers launched; killed | Model |
|---|---|---|---|
| Undisturbed | 312 | 8; 0 | 0bf2e2be |
| Workers live 60 s, each is killed sooner with a chance of a tenth, and a node is killed at 120 s | 366 | 58; 3 | 0bf2e2be |

That is 1.17 times as long, with the first version. A replacement loads one share, and nobody waits for it while the share has another holder.
The last version, with 120 trees, gave one model in 512 s undisturbed and in 409 s under that churn. Other tests shared the cores, most of all in the first run, so those times give no ratio.

## Fewer bytes, which mostly failed

| Idea | What it would give |
|---|---|
| zstd on each column of 16,384 rows | 86 bytes for the night's row, but 600 ns of CPU. On whole rows it saves 4 bytes, for 300 ns. |
| Packing columns that have few bins | 4% on the night's table. The codes include that, and shorten weights and targets too. |
| Histograms down to the leaves, with `min_samples_leaf=1000` | By arithmetic: 50,000 nodes × 5 KB × 52 shares is 13 GB a tree through the nodes, against 13 GB through storage for its rows. |
| One write for two trees, sorted by both their subtrees | By arithmetic: a sixth fewer bytes, and sixty times the requests. |
| A column for each worker, and a bit for each row and level | By arithmetic: a tenth of the bytes. But members go in step, and each needs memory for all the rows. |
| Fetching the next tile ahead while counting | Measured, and it was slower: 440 ns against 270. |

The codes cost CPU where storage is a local folder, and gain nothing there. At first they were used all the same.

## Late transfers, and what followed

On 512 workers a step waited 14 s for its longest move, and 3 for its median one. `uneven_fleet.py --stalls 10` imitates that: ten requests for each GB wait 10 s.
"Here" is now 18 workers of 256 MiB on six cores, two of them slow, with links of 14 MB/s, 2.4 million rows and 36 trees. The links allow about 47 s. Times are of growing, from one run each, and the model never changed.

| Change | Where | Without it | With it |
|---|---|---|---|
| A move is written in pieces of 16 MiB, three or four at once | Here | 62.8 s | 62.8 s |
| A second move and a second pack, if others wait in the queue | Here | 62.8 s | 60.0 s |
| Those two together | Here, with stalls | 93.1 s | 89.6 s |
| **A request that takes three times the median is made once more** | Here, with stalls | 89.6 s | 62.6 s |
| No second pack while the share has moves waiting | Here, with every transfer logged | 62.9 s | 58.3 s |
| No pack at all then (not kept) | The same | 58.3 s | 59.6 s |
| The sample is drawn in a compiled loop | CPU for a row and count | 8.0 ns | 2.9 ns |
| Six tops at once for each holder, in place of three | 64 workers on 16 machines, 40 trees | 88.4 s | 83.6 s |
| Rows are coded only while the link is busy for four fifths of the time | The same, with 128 trees and then 40: a worker's CPU for a tree, less the front's | 1.16 s | 1.04 s |
| **A share is held by column** | CPU for a row and tree, for eight counts and then the move: here | 200; 54 ns | 131; 69 ns |
| The same | On a borrowed machine, twice | 618 and 442; 140 and 60 ns | 241 and 262; 202 and 178 ns |

The machine was busy, so a difference of a few seconds proves nothing. The line on codes includes the cost of `malloc_trim`, which came with it.
With stalls, the code before all these changes and the last build ran in turn, twice. Growing took 93.7 and 108.4 s, against 65.4 and 69.6. Closing then took 5.8 and 4.5 s where it had taken none, as it waits for writes that have lost.

Pieces gain nothing by themselves. They let a repeat be small, and a repeated piece gets a new name, and so perhaps another server. Their price is three to four times the writes and deletes.
I had expected more batches at once to help, but with repeats the links here were full from the first trees to the last.

**Counting waited for memory.** A late level wants a sixth of the rows, yet it cost as much as the first, since each row's cache line was fetched to send it down. By column, a pass reads only the bins that it needs. A move must turn them back into rows.

**Codes were a quarter of a worker's arithmetic** on machines whose links were not the limit, to save a tenth of the bytes. Each move now decides for itself, and a pack may read both kinds. Rows that wait in the cluster are always coded.

**Memory was the price of all this, twice.** With the second lanes, workers of 2,048 MiB reached 2,171. A shorter fit with a fixed threshold for `mmap` stayed at 1,345, so glibc was keeping freed pieces in its threads' heaps.
That threshold cost CPU, so a worker calls `malloc_trim` after each move and pack, which gave 1,704 and 1,797. The night's larger shares then reached 2,197, so only a share that has no more rows than a pack gets second lanes.
An independent check with workers of 1,024 MiB, the largest shares and stalls saw peaks of 1,142 to 1,308 MiB before that, and 954 to 1,018 after. So nothing is to spare.

**Closing** no longer waits for a move that has lost, but only for its writes that are under way. I first gave those 2 s. An independent test then found files left behind in four runs of four, as a write can land after its process has gone.
So it waits up to a minute for them.

**A stuck worker** renews its leases, so only it can tell. After 10 s with all its counts or moves held up, the only holder of a share calls visitors for the chores that wait. After 30 s without progress, a captain gives back its batch and permit.
Both carry on, so a worker that was only slow loses nothing. Leaving altogether would be simpler, but a chore that always takes that long would then never end.

**Far more workers than trees** no longer cut the table into more than 128 shares, unless memory needs it. The others get no seat. That was not timed.

**A later driver could make other codes,** since they were sampled by parts, which follow the files' sizes. If the same rows had been exported again, it decoded moved rows wrongly, with no error. An independent reading found that. The sample is now taken at fixed rows.

### Churn, with these changes

Six workers of 2 GiB, with links of 57 MB/s, grew 124 trees on 6 million rows, with `--life 60 --killed 0.1 --node-dies 120` and without. The build had pieces, repeats and second lanes, but none of the table's last three changes.

| | Seconds | Workers launched; killed | Model |
|---|---|---|---|
| Undisturbed | 336 | 6; 0 | 2b685474 |
| Under churn | 381 | 48; 2 | 2b685474 |

That is **1.13 times as long,** where the target is 1.5. Each ran once, on six cores that some of my other work shared.

By the time of the last build (735dbf70), other tests filled the machine, and I stopped an undisturbed run after nine minutes. So I cut the rows, the memory and the links to a quarter, and ran both at once, with 116 trees.
They took 314 s and 362 s, with 47 workers launched and 2 killed. That is **1.15 times as long,** and both gave the model b3a351bd.

## What is not done

- A fleet that is throttled below one worker for each share reloads shares for few trees at a time.
- A node whose columns were all constant costs another level. With 400 constant columns beside three others and `max_features=1`, a small fit took 53 s in teams, and 2 s without a run.
- When all of storage is slow, repeats add to its load, and trees can go in waves. [The night](the-night-on-many-machines.md#what-to-try-next) showed both.
