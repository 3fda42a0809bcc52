# Tasks commit in waves

Timings are from a 32-core machine that other builds kept at a load of 30 to 50, so only the counts are firm.

## The problem

Each home staged its own batches, and a batch waited a few milliseconds at most. Workers that ended seconds apart therefore logged
their histograms one by one. Primaries added up the last batches of up to eight nodes, but only within 60 ms of each other.

## What was built

A home **reserves** its attempts' tasks at the set, adds their writes to piles, and waits in `attend`. The set closes the wave and hands
one home a try. That driver asks the homes for their slots, each slot's primary pulls and stages the sum, and the driver commits it as one batch.

| Question | Options | Choice |
|---|---|---|
| Who knows the slots? | The set, from `reserve`; the driver, by asking | It asks. That costs a round trip but logs nothing, gives exact sizes, finds a dead home before anything is staged, and lets a primary pull only from homes that have its slot. |
| Who gathers? | Code inside the primary; any node, with an ordinary `stage` | Any node. A split or a failover then needs no code, and the driver can stand in for a primary that fails. |
| Are small attempts kept until they are reserved? | Copy each; add them up first and reserve the batch | Attempts under 192 KiB are added from the read buffer, as before. Copying would be 384 MB in a round of 6,000 workers. A duplicate can spoil such a batch, but never the wave's pile. |
| How does a pile know its batches? | A list; a count; the sum of their random ids | The sum, with a reservation's number that is never used again. A count could match by chance after a lapse. |
| What names a gathering's pieces? | Their positions; random turns | Random. Two gatherers meet keys in different orders, and with positions one key counted twice and another never. |
| What if there is no room? | Wait; give up | It discards, tries twice more with shrinking pauses, and then sends the attempts back to batches of their homes' own, which already know how to shrink and when to say `FULL`. |
| Does the commit check each task again? | | No. Nothing else can win a reserved task, and freeing one ends the try. |

## When a wave closes

A worker with more to do waits a sixteenth of the mean task. The first version also let it wait twice as long as the last wave had taken. In
a real forest with two shards for each worker, that held back the very worker that the level was waiting for. Now a wave closes at once when as
many workers want a task as there are tasks left, and the longer wait goes by the size of the sums. The two versions were not timed apart.

A lapsed task does not close the wave if an idle worker takes it within 100 ms. After three waves have waited in vain for late tasks, the set stops
holding, since its tasks may be waiting for each other's writes.

A worker that claims 100 tasks at a time made the mean count from its claim, so each wait would have lengthened the next. A reservation now restarts
the clock of the task behind it.

## A real forest's waits

From a set's last finish to the next set's first task there are six commits in a row: `reserve`, `stage`, `decide-wave`, `apply-staged`, `applied`
and `grant`. There were five. Beside them are four exchanges between nodes: slots, gathering, pull, and the entries that were applied. The closing
`reserve` is answered with the order to drive, which saves waking a home.

I expected those to matter, and they do not. In a warm run of 7.9 s with 24 sets, a worker spent 3.9 s in its bodies and 1.6 s between two tasks of a
set. From each set's last body to its end took 0.64 s in all, and 5 to 21 ms for a small set. All 24 first claims took 0.09 s. So no commit was cut.

The timer that did matter was older. The grace for workers' own tasks was 100 ms, and shards took 80. One worker did three shards and another one for
three levels in a row. With a grace of half a task, the second level is even. [Counts later replaced that](forest-waits.md).

## Counts

| Load | Result |
|---|---|
| Simulated: 1,000 tasks end over 10 s on 12 nodes | Each slot is staged once, and at most four times with a worker killed each second. |
| Simulated: six overlapping tasks for each of 48 workers | At most twice |
| `bench levels --level 5 --workers 1000 --tasks 1000 --spread 10000`, 12 nodes | 1,000 attempts, and 1.9 MB logged for each replica, with all claims and renewals. The sums are 1.3 MB before packing. |
| `bench levels --level 11 --workers 48 --tasks 192`, 3 nodes | 222 and 311 MiB in all three logs. One round on 8 cores took 2.8 s. |
| `bench tasks`, 32 KiB of doubles, 6,000 workers; before (66864da0) and with waves (0c62a35d) | 156 ms in one run, against 167, 167 and 255. On shared cores, 319 against 340. The log took 14.4 MB a round, against 12.9. |

So a round whose workers all end together seems to be about 7% slower, where the aim was 5%. The runs are too few to be sure, and it was not profiled.

## The busiest node

`python/bench/nodes.py --nodes 12 levels --workers 1000`, with heaps of 3 GiB, one run each at a load of about 100 on 32 cores. Figures are MB a round.

| Options | Sums | Moved: busiest, median | Log: busiest, median | All logs, for each of the three copies of the sums |
|---|---|---|---|---|
| `--level 3 --spread 10000` | 0.33 | 20.1, 16.9 | 0.38, 0.27 | 2.8 times |
| `--level 5 --spread 10000` | 1.31 | 68.2, 62.8 | 1.28, 1.20 | 1.7 times |
| `--level 5` | 1.31 | 68.1, 58.8 | 0.85, 0.78 | 2.3 times |

The busiest node moves at most 1.2 times the median's bytes, and logs at most 1.2 times a level's sums. But a node holds only a quarter of the sums, and against that
share the aim of twice is missed in two rows. The logs also hold 1,000 workers' claims. The last column is the benchmark's own count, which in the
second row gave the busiest log 0.66 MB, half of what the nodes' metrics did. That gap was not traced. A run at level 7 gave no figure: the benchmark's own heap of 3 GiB filled, and it only collected garbage.

## What went wrong

- Four waves' pieces filled a node, their `decide-wave` was refused for want of room, and the driver took that for an unknown outcome and left the
  pieces for two seconds. It now counts as a call that frees room, and a refusal discards. Batches outside waves had a like fault, and told their workers `FULL` at once.
- The read that decides whether a refused claim should wait took a record, so a full node refused that too, and workers got `FULL` at once.
- Only the driver saw the answers of `apply-staged`, so other homes' workers could not have noticed that those entries were later lost. The driver now tells the homes before it tells the set.
- Waves seemed to hold room for two seconds while they waited for more. The wrong guess was that `stage` was being put off. In fact one group
  committed nothing. Its followers' offers had fallen as they filled, so they took an entry for one made without their offer, and refused it for
  `MissedEntries`' two seconds. A follower now honours the highest ceiling that it offered in the last 300 to 600 ms. Room was kept on all of
  the 19 seeds looked at before, and 59 of 60 pass after. On seed 58 nothing is discarded, so the story fails before it checks the room.

## Planted bugs

Each was planted behind a system property, and the tests were run on it. The seeded runs were not.

| Bug | Caught by |
|---|---|
| A home gives its pile whatever batches it holds | `WaveStoriesTest` |
| `reserve` takes a won task | `WaveStoriesTest` |
| `reserve` takes a reserved task; `decide` does | `WaveStoriesTest`, `WavesTest` |
| A try that was given up commits; all tries have one id | `WaveStoriesTest`, `WaveFaultsTest`, `WavesTest` |
| A gatherer stages without every pile | `WaveFaultsTest` |
| Pieces are named by position | `WaveStoriesTest` |
| `settle` gives up a wave that is being gathered | `WaveStoriesTest`, `WavesTest` |
| A try outlives one of its reservations | `WaveStoriesTest`, `WaveFaultsTest`, `WavesTest` |
| A late or lapsed task does not close the wave | `WaveStoriesTest`, `WavesTest` |
| A draining home keeps its reservations | `WaveStoriesTest` |
| An ended set's piles are not freed | `WaveStoriesTest` |
| Homes' leases never lapse | `WaveStoriesTest`, `WaveFaultsTest`, `WavesTest` |
| A wave keeps its pieces while it waits for room | `WaveRoomTest` |
| A home that is short of room does not close the wave | `WaveRoomTest` |
| A freed task counts as failed | `WaveStoriesTest`, `WavesTest` |
| A second copy of a reserved attempt does not wait | `WaveStoriesTest`, `WavesTest` |
| Other homes do not hear which entries were applied | `EraStoriesTest` |
