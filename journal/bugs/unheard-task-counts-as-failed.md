# An attempt counted as failed though its worker never learned of it

**Found by** the simulator, in seed 1400027155 at 6ea61fd4.

**How it showed.** A set that allowed one attempt was aborted because a worker had "died or went silent". That worker was alive, and had never begun the task.

**Cause.** Its claim was granted, but it had moved to another node, where the second copy [stood in line](call-in-line-is-passed.md) for the whole lease. Mending the line makes the seed pass, but not its kind.
A reply can be lost or late, a worker can die while its `finish` claims the next task, or it can die at one task of a batch just as that is won. The set blamed the first task of every lease that lapsed.
[Two](live-worker-loses-next-task.md) [earlier](next-task-lapses-after-a-wave.md) fixes had each kept one such lease alive.

**The difficulty.** A worker that its task kills at once is exactly as silent as one that never heard. Only a message between hearing and beginning tells them apart.

| Option | Why not |
|---|---|
| Count only leases that were renewed | A task that kills within a third of a lease would never abort its set. |
| Forgive the first few unrenewed lapses | One more lost reply than that aborts the set, and a deadly task takes that many more workers. |
| Have the home say that it sent the grant | It cannot know that the grant arrived. |
| Have every worker answer every grant | It adds a commit to each task of every set. |

**Fix.** From version 7, a lapse fails an attempt only if a renewal had named that task first (`blamesOnlyAnnouncedTasks`). When it matters, the grant tells the worker to send such a renewal before it begins:

- if the task has another lease, lapsed or not. So only its first holder can die uncounted, and ten attempts mean at most eleven deaths.
- if the set allows fewer than ten attempts. Whoever asks for one attempt does not want a second crash, and pays a call for each task.
  One Python worker did empty tasks in 7.0 to 7.8 ms each with it and 5.1 to 5.7 ms without (three runs of 500 after a warm-up, on three cores of a busy machine).

Marking only tasks with a lapsed lease was the first idea. Idle workers duplicate a late task long before its lease lapses, so several would have died uncounted.

A client of version 6 cannot read the mark, so its home announces the task for it. Its lost grant then counts as it did before, unless it is a task's first.
A lease that was granted under version 6 is blamed as it was then.

**Tests.** `UnheardTaskStoriesTest`, of whose twelve cases eight fail under version 6. `TaskSetTest`, `TasksTest`, `python/tests/test_unheard_tasks.py`.
`TaskSetTest.aTaskThatKillsItsWorkersAbortsTheSetWhenItWouldGoOutOnceMore` now has one more worker, which dies unannounced.
