# Beginning a task while the last is committed

It was built in f54f0324 and removed in fc7522f6. Timings are from 8 cores of a quiet machine, unless they say otherwise.

## The problem

A forest's worker [waits](forest-waits.md) 1.4 s between its tasks, and each level takes two waves. `overlap=True` would end that, but a task may then miss its worker's earlier writes.

## What was built

Python's `run` sent a finish, kept it under way, and claimed its next task under a new number. Any call that could see or overtake those writes first waited for them, and told
the set to close its wave.

| Seconds | Waiting | Running ahead |
|---|---|---|
| Levels of a million rows, no JVM cache: first forest; second | 9.8, 10.6; 8.2, 8.4 | 9.7, 9.5; 7.9, 7.2 |
| The same for `letters` | 6.8, 6.9; 4.5, 4.6 | 6.1, 5.8; 4.2, 4.4 |
| A whole first forest with [the cache](fresh-nodes.md), mean of six: a million rows | 10.3 | 9.9 |
| The same for `letters` | 7.4 | 7.0 |

## Why it went

- The wait between two counts fell from 0.85 s to 0.17, but the nodes share the workers' cores, and had been doing their work in those waits.
- A split takes 4 ms and its five commits 15, so the commits still set the pace.
- A body that read through a pool's own client, or in a child process, missed the earlier writes. A guard on threads and children closed that, but other programs could still tell.
- Two rules of the set had to change with it. A worker with one shard waited in the level's only wave, and so never took a third from its neighbour. And the grace closed a wave for which nobody waited.

Where nodes have cores of their own, it should gain more. That was not measured.

## Other ways to shorten a level

| Idea | Result |
|---|---|
| A home that follows the group confirms the reads that it passes on, by naming its term | Kept. Such a read takes one round trip between nodes in place of two. It was not timed by itself. |
| Commit every attempt in a wave, and delete homes' own batches | Not built. A small task would take one more commit, and wait for the one wave that a set commits at a time. The two now share their staging, deciding and applying. |
| Claim the next task before the body runs | Not built. A task would be stuck behind a slow one, and blamed when that killed its worker. |
| Faster packing and decoding in Python | Not built. They take 0.4 s a worker, of which a tenth looked avoidable. |

In one traced run on a busy machine, `bench levels` at level 11 took ten waves of about 230 ms, four fifths of it in gathering. Adding took about 40 ms of each adder thread, so the rest is probably waiting for cores.
On such a machine, `bench tasks` with 4,000 workers of 32 KiB took 181 ms, against 278 for 0.4.0 and 193 for the plain round, in one run each.

`ReplicaTest` caught two bugs planted in the reads: a leader that takes anybody's word, and a follower on an old disk that gives its own.

## Forests that nobody tuned to

Each is one run on fresh nodes and 8 cores of a busy machine, while workers still ran ahead. The models were equal.

| Seconds | Muster | Ray | Where Muster's workers waited |
|---|---|---|---|
| `magic04` | 5.6 | 5.1 | |
| `letters`, 2 workers | 12.2 | 8.4 | About 9 ms for a claim between any two splits |
| `magic04` to depth 8, 32 workers | 13.5 | 7.3 | In their own imports, during which a third of the first tasks were duplicated |

With doubles in place of the counts, and no running ahead, the million rows' levels took 11.9 s against about 9.5. From level 9 on, each wave took 0.6 s, and a third of the cores' time was idle. A profile showed no single cause: exact adding, pauses and first touches of pages each took 2 to 4 CPU-seconds.
