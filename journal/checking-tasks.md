# Checking tasks and packed arrays on real processes

**Problem.** Uploads in parts, waves, overlap, reopening and packed arrays had been tested only by their authors.

## The records

Each attempt draws a nonce, makes all its arrays from it, and writes it first and last. The checker takes the winners from those two
ledgers, requires that a worker recorded each, and works out every total again. In each run it must catch a doubled, a lost and a mixed
attempt. Four sets ran at once, of 16 bytes to 64 MiB a task, in six types and from both clients.

| Heap | Faults, beside killed and frozen workers, quotas, reopened sets and dropped namespaces | Sets | Wrong totals |
|---|---|---|---|
| 3 GiB | Kills of one node and of all, a pause, four kinds of cut, a restore onto one node with 16 tasks being written | 106 | 0 |
| 1 GiB | A cordon, two joins, two drains, a wipe, a kill, a pause, a cut link, a restore | 144 | 0 |
| 256 MiB, TLS, up to 12 MiB a task | Kills, a pause, cuts, a restore | 38 | 0 |

Arrays of every type and 19 shapes went through merges, chains, tasks and allreduces, 5,000 steps in all. Each element belongs to one of twelve classes with
one history, so exact fractions cost little. None was wrong, also after a restart and a restore.

## What broke

Every benchmark and story had all tasks sum into the same keys. The first three finds come from giving each task a key of its own.

| Find | Cause | Fix |
|---|---|---|
| 160 tasks of 1 MiB into one map ran five of eight nodes of 256 MiB out of memory. | A gathering took its sum to be as long as its longest part. | Homes cut a slot into parts. The gatherer pulls only what it could hold side by side, and stages a sum that has grown. |
| With that mended, eight maps of one group still did so. | A sum gave up its room once it was added, and then waited for the log. | An order keeps its room until it is staged. This is not the merges' room, or a stuck group would stop those. |
| With overlap, 48 tasks of 3 MiB and 17 s made 288 attempts in 100 s, and none counted. | The slot's part passed a packet, so the wave was refused. The home avoided waves for 15 s, but the tasks had to be run again, which took longer. | The parts now fit. And a set whose wave could not be staged allows no more overlap. |
| A sum of `uint8` through the Redis port left a key that refused all sums. | Only clients widened small integers. | The port asks the same rule. |

Cutting a slot by the hashes of its keys was rejected, since a `merge-all` is one pile with many keys. A longer time without waves only moves the length of task
that never ends, and a mark at the home is forgotten after an idle minute.

**The cost,** by reading. Parts that come to over a 24th of the heap for one slot are pulled in several passes, each with a narrower tree. Equal keys are still
logged once, unless the homes' cuts fall differently or one sum passes a 48th of the heap.

## False alarms

A restored set never ended, because the backup had caught a passing quota of 1 MiB; its workers were told `FULL` all along. And a forest lost decisions while
its checkout was being rebuilt: restarted nodes ran another unreleased build, with the same protocol number and other rules. Run faults from a copy of the build.
