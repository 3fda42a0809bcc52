# Checking the gate of version 7

Someone who wrote none of it tried to break a [rolling upgrade](version-gate.md) on real processes. No data was lost, no answer was wrong,
no node crashed and nothing hung. One sentence of the manual was untrue for clients of 0.6.0. The machine was overloaded, so no times are given.

## What is promised

- P1 to P6, and the promises about leases and named workers, hold before, during and after `upgrade finish`, for clients of both releases.
- Any node can go back until the first pin. Afterwards 0.6.0 refuses the folder, and the cluster refuses a node of 0.6.0.
- If `finish` or a node is killed, running the command again is enough. A node that joins, or has an old or empty disk, learns the version.
- A backup has its cluster's version, and one of version 6 can be restored before and after the raise.
- A task that kills its workers still aborts its set.

## Twelve recorded upgrades

Each began with three or four nodes of 0.6.0, replaced them one by one, and ran `finish`. Java and Python clients of both releases shared sets of tasks, barriers, chains,
allreduces and counters, some as named workers. Python clients of both shared a queue and a semaphore, and a `Run` of 0.6.0 made calls that killed 3% of their workers.
The other workers' processes were killed about 245 times in all. These faults came around `finish`, one or two in each run:

| When | Fault |
|---|---|
| At the first pin | All nodes killed. One paused, wiped, prepared again with `init`, started with 0.6.0, or started with 0.6.0 on an old copy. |
| At the first raised node | All nodes killed. One paused, started on an old copy, or started with 0.6.0 on an old copy or an empty folder. |
| With the command's start | Two nodes join. One is drained. One of 0.6.0 tries to join. Three backups are taken. |

The record has 159,918 answers, 30,186 attempts at tasks, 33,726 leases and 4,250 results of the `Run`. All were right, no node logged that replicas differed, and `finish` never needed more than a second run.
The checkers caught all 13 kinds of doctored record. Not tried on real processes: cut links, full nodes and deployed types at the raise.

Each of these ran once, and passed:

- A backup of 60 MB that was being written at the raise had version 6, and was restored whole. So was a backup whose restore spanned the raise, by either release's command.
  Each held a set of tasks whose worker had died halfway, and every task then counted once. These clusters had one node.
- After the raise, 0.6.0 refused to start on the folder and to salvage it, and was refused as a new member.
- A folder that 0.7.0 had made in a cluster at version 6 went back to 0.6.0, whether it was blank, prepared by `init`, or started with `--founders`.
- On a cluster at version 7, a `Run` of 0.6.0 gave up a deadly call after 10 deaths, and finished its other calls.

## The one find

With `max_attempts` below 10, the manual said that every death counts. A client of 0.6.0 cannot announce a task, and its node does so only for the first of a batch.
These are the deaths before the set was aborted, when the third task kills its worker and `max_attempts` is 3:

| Client | Version 7, one task at a time | Version 7, batches of 4 | Release 0.6.0, batches of 4 |
|---|---|---|---|
| Python of 0.7.0 | 3 | 3 | 3 |
| Python of 0.6.0 | 3 | **4** | 3 |
| Java of 0.6.0 | 3 | **4** | not run |

The excess is one death at most, since a lapsed task is then granted alone. No write counts twice. A cure would cost every such worker a logged call for each task, so the manual now states the limit.

## Changed tests and checks

| Name | Verdict |
|---|---|
| `SeededRun` | Sound. The upgrade has dice of its own, and must end. Only the 8% of seeds that stay at version 6 never try the new rules. More room for a planned move is given only when its node lacks it. |
| `Machine.checkMark` | New, and sound. It does not check that all members were pinned before a raise, and its check of an early raise is off once any folder has been on trial. |
| `TrialStory`, `TrialFaultsTest` | As strict. No earlier release can have left entries of version 7. |
| `oldmessages/Traffic` | As strict. Its subject is version 6. |
| `Codec.STATUS` | As strict for all that 0.6.0 reads. |
| `TrialTest` | Stricter, as it covers formats 5 and 6. |
| `LabelTest` | It had lost the backup of format 5 beside a cluster at version 6. That is back. |
| `UnrulyClientsIT` | A peer's version is now checked against a range, but only 15 was tried. It now tries 5 and 8. |
| `InterruptsTest` | Stricter. It asserts that a repeat is still refused after `isDone`. |
| The fault suite's `Rig`, `NodeMachine`, `Processes`, `BenchProcess`, `Soak`, `Suite`, `Trial` and `FaultsCommand` | Without `--previous`, no limit, load or check has changed. With it there is one more check. |
| `Releases` | If `auditMillis` had been renamed, audits would silently have become too rare to compare anything. It now fails instead. |

## The stories that pass only on their usual timing

Each ran on 3 to 10 other timings, and copies with longer limits showed what happens instead. None showed a wrong answer. All have [since been settled](seven-stories.md).

| Story | Why it fails |
|---|---|
| `BulkStoriesTest.smallEntriesFollowALargeOne…` | The packet that "overtakes" belongs to the directory's group (4 of 4). The story should watch only its own. |
| `BystanderStoriesTest.soCanOneThatMetAStray…` | It fails while setting the stage: the bystander is wiped so early that nobody asks it to start over. With 3 s more before that, 6 of 6 pass. |
| `PullTurnStoriesTest.totalsThatNeverCome…` | It counts 26 to 40 pulls where it expects exactly 24, and never fewer, so the groups are not held up. The extra pulls were not traced. |
| `SlowNodeStoriesTest.soDoesOneAmongNodes…` | The node gives way after 2.4 to 7.6 s (6 of 6), and the limit is 5 s. |
| `DeadSourceStoriesTest.aJunctionSays…` | The others wait either 0.46 s (6 of 10) or 1.07 s, and the limit is 1 s. The longer wait was not traced, and may be a real delay. |
| `CohortStoriesTest.aShortWaitLimitIsNotPutOff` | The answer comes after 14 to 20 ms, at the very limit of 20. |
| `OfferedCallStoriesTest.aGroupThatCannotCommit…` | In 1 of 10, the waiting calls are served in another order than it expects. |

A second reader checked the three tightened checks, in `LabelTest`, `UnrulyClientsIT` and `Releases`. Each keeps its earlier cases or replaces one by
its nearest neighbours, and none lets through what failed before.
