# Tasks that stay with their holder

**Problem.** A claim named the tasks that its client had done before, and the set kept them for it for about 100 ms. That grace knows nothing of what a load costs.
In a prototype of the forests, 64 workers loaded 291 parts and ran a machine out of memory. With 34 workers, 32 parts, loads of 2 s and up to 0.3 s between levels,
40 levels made 648 loads. Each stolen part makes its thief late for the next level, where its own part is then stolen.

## The rule

Waiting for a holder is renting, and loading elsewhere is buying. So a part moves once the wait has cost as much as a load, which is never worse than twice the best choice.
A holder that has died or left is not waited for at all. The client times its loads, so there is no setting.

The same rule evens the shares. If a dead worker's part goes to another holder, each level takes two tasks' time, and no single level waits as long as a load. A replacement would then
be idle for ever. So a holder adds up, over the levels, how long its last task has waited behind its others, and the set treats that as one wait.

## Where the holdings are kept

Each level is a set of its own, perhaps in another group. A new set must know which parts have a holder that is on its way, and which have none.

| Option | Why, or why not |
|---|---|
| Only in the claims: each worker says what it holds | A set cannot tell a late holder from none. With too few workers, or after a death between a task and the level's end, every level would first wait for a load's time. |
| One object for all of a team's levels | Commits, waves, halts and the ended set's tombstone all assume one round. It would be a second set of tasks. |
| A team object that nodes consult | One more replicated step in every level, and one more object to keep in step with the set. |
| Every worker is told every part's holder | Bytes grow with the square of the team. |
| **Claims say what each worker holds, and carry a handover from the level before** | Chosen. The handover is the load's time and a bitmap of the parts that nobody held, so it is usually three bytes. It comes with the news that the level is done. |

The options were compared on paper, and only the last was built. A handover is advice: if it is missing or stale, a level waits for one load's time or makes one needless load.
Which attempt counts is decided as before, so the promises do not depend on any of this.

Choices within it:

- **One task for each claim.** Granting all of a holder's parts in one lease would reuse the code for lapses. But a part could then only be duplicated, not moved. The holder
  would win every race against a spare that is still loading, and each level would start one more spare on the same part.
- **A worker keeps a part that has moved,** until it needs the room. A late worker cannot tell a level that it missed from one in which it lost its part. A stale copy is harmless,
  since a worker's share counts only the level's tasks.
- **All of a team's idle workers are woken** when a part may move, since a node does not know their shares. The set wakes them only if one of them may have it.
  Workers with more tasks are refused for half a second while a lighter one is idle. That one may be dead, so the refusal has an end.
- **A worker that leaves says so before it finishes.** With waves, all finishes are answered after the level's end, when the handover is already made.
- **A node does not claim for a worker that died while it waited for its wave.** The set may have heard of the death already, and would give it a fresh lease.

A holder that dies between two levels, or within about a quarter of a second of a level's end, is waited for as long as one load takes.

## Loads under churn

`python/bench/tasks.py levels --load 2 --work 0.3 --pause 0.3` runs real Python processes on three nodes. Loads and tasks sleep, and every total is checked. A killed worker is replaced at once.
Nodes and workers shared four cores of a machine at a load of 60 to 100. Each row is one run. With hints, a worker keeps every part that it has loaded, and a team's has room for two.

| Workers, parts, levels | A kill every | Design | Kills | Loads | Seconds |
|---|---|---|---|---|---|
| 34, 32, 40 | | Hints | 0 | 648 | 100 |
| | | **A team** | 0 | **32** | **31** |
| | 4 s | Hints | 27 | 787 | 115 |
| | | A team, with no notice of deaths | 41 | 70 | 172 |
| | | **A team** | 18 | **48** | **78** |
| 8, 8, 40 | 4 s | A team | 17 | 26 | 74 |
| 64, 64, 20 | 8 s | A team | 3 | 79 | 31 |

A death costs about one load. Without [wills](wills.md) it costs two loads' time, which was as long as the gap between kills, so nearly every level met one, and the team was slower than hints.
The last row has 12 loads more than its parts and kills explain. Workers that start late leave their parts to others at first, and then get them back, but I did not check that this was the cause.
The prototype's allreduce never finished with a kill every 4 s among 8 workers. I did not time it again.

In one more run, nine workers held tasks and three were spare, without duplicates, while each node was stopped and started in turn and one was then killed. No task began twice.

## What a level costs

| Who waits | For what | Trips |
|---|---|---|
| A worker | `claim`; then `finish`, whose answer is the news, the handover and the totals | 2, or 3 if the totals take 192 KiB or more |
| Its node | `grant`; then staging, `decide`, applying and `applied`; then the two reads, side by side | 5 replicated steps and one read |
| The same, in a wave | `reserve` and the pull of the sums come before staging | 6 replicated steps, a pull and a read |

A team therefore costs no trip more than a plain set. Read by the worker, the handover would have been a third.
These are the medians of levels with empty tasks, in three runs each, with three nodes of four cores and the workers on 20 others:

| Workers, parts | Each task's sums | 0.6.0, ms | Plain sets, ms | A team, ms |
|---|---|---|---|---|
| 1, 1 | 8 bytes | 9.0, 8.5, 7.4 | 8.1, 9.2, 7.9 | 9.9, 8.5, 8.2 |
| 17, 16 | 8 bytes | 20, 14, 13 | 15, 14, 14 | 17, 14, 15 |
| 17, 16 | 64 KiB | 33, 24, 23 | 25, 24, 24 | 23, 21, 20 |
| 130, 128 | 64 KiB | 60, 44, 39 | 53, 53, 48 | 64, 45, 50 |

The host withheld CPU during the first run of each. The nodes were new and not tuned, and a driver waited for each level beside the workers.

I did not shorten the level further. A holder could begin its task while its claim is on its way, which would save one step of six, or about 1.5 ms.
But one that is catching up would then run whole bodies for levels that are over, and a forest's tasks take hundreds of milliseconds.

## Dead or slow

A duplicate can win 100 ms after a task is late, which is before a death is noticed and long before a renewal is due. The history then said only `late`.

| Option | Why, or why not |
|---|---|
| Renew sooner | It costs every long task a call, and says nothing of a worker that dies just after that. |
| Take a worker for slow if no death is reported | A frozen worker, or one whose machine has vanished, would be called alive. |
| **Hold the round's report for up to 4 s, until the first news of that worker** | Chosen. A forfeit means dead. A renewal, a release or an attempt that comes too late means slow. |

The set never learned whose attempts it had refused, so a node now tells it, in one call for each batch that has losers. The news is kept outside snapshots, like the rest of the history's notes,
so a failover in those seconds leaves `late` or loses the round.

## Checks

| Planted fault | Caught by |
|---|---|
| The patience ignores the load's time | `TeamLevelTest`, and two stories |
| Any idle worker may take a part at once | `TeamLevelTest`, and the story of a late holder |
| The handover lists no part | `TeamLevelTest`, and the stories of too few workers and of one that leaves |
| Waits are not added over the levels | The story of a holder of many parts |

Two in five of the simulator's runs of tasks at version 7 are now a team, whose workers also hand tasks back and run out of time. Its checks are unchanged.
With the news of late workers ignored, four of the five cases in `OutageTimesTest` fail. The fifth is a frozen worker, which stays `late`.
