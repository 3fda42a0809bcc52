# A new release is the old one until its cluster is raised

**Problem.** Up to 0.6.0, every upgrade stopped the cluster and broke every client, because each release greeted with a new number and
marked its log entries with a constant. Every further change to a log, a snapshot or a message needed somewhere to stand first.
The case `outages/rolling-upgrade` failed at its first node, or at the missing `upgrade finish`.

## How a node learns the version

The raise is one edit of the cluster map. The hard part is the node that has not heard of it: one that gossip has yet to reach, one that
joined by an old map, or one that came back on an old disk. It may get entries of version 7, be elected, and then mark entries with 6.

| Option | Why, or why not |
|---|---|
| Gossip the map, and have a primary mark with the higher of its node's version and its log's last mark. | The planned design. It keeps marks from falling, but needs a look at every appended entry and installed snapshot. Each later message would also need an argument of its own for a receiver that is not yet raised. |
| Put the version in the greeting between nodes. | Links outlive the raise, and the simulator has no greetings. |
| One byte in the header of every packet, sent only after the raise. | Chosen. Nothing of version 7 reaches a node before it is raised, so later code asks only `isRaised()` on the sending side. A raised relay also raises the primary that it forwards a new method to. |

**A wrong guess.** I first took the header for enough. But a packet collects messages for a whole turn, so one that was begun before the raise
could carry an entry from after it. I found that by reading, and 1,500 seeds were run only after the fix. `raiseTo` now sends the open packets first.

## What a pin is

I first meant to save a record beside the new segment. A crash between the two would have left a folder that 0.6.0 opens, and that weeks
later, at the next attempt, refuses its peers. So the pin is the segment's format and nothing else. Only segments get format 7: the other files have the
same frames, and a second place for the version would only be a second thing to keep in step.

One window is left. A node that was never pinned, such as a refilled one, writes its first entries of version 7 one flush before its new segment.
If it crashes there and is started with 0.6.0, that release stops at the entry instead of refusing the folder. Its peers refuse it either way, and 0.7.0 opens the folder.
Closing the window would have meant dropping packets until the roll is durable.

## Refusing a new method

A refusal is recorded, and records are hashed. So a group at version 6 must refuse a new method in the very words of 0.6.0, and cannot
name `upgrade finish`. The relay refuses first, with the helpful text. A call that comes through a node of 0.6.0 still gets the old words.

Reads do not pass through the log, so an idle group would have gone on refusing a new read for ever. A primary therefore logs an empty entry when its node is
raised, and holds reads until that is applied. A founded group notes its first version in its record, so that a new cluster needs neither that entry nor a snapshot.

## The command line of 0.6.0

The map could have stayed readable by appending the version. Then an old `drain` or `safe-to-stop` would judge a cluster by rules that later changes will
break, and an old node could join. With a new format, the old `status` died with a stack trace. A raised node now refuses the map to a client of version 6, and says which release to use.

## What the stories showed

The first build rolled the log once more at a new cluster's first start, and added two numbers to the welcome. Eight stories then failed.
I ran each on 20 other timings, with and without the change:

| Story | Fails without | Fails with |
|---|---|---|
| `BulkStoriesTest.smallEntriesFollowALargeOne…` | 19 | 19 |
| `BystanderStoriesTest.soCanOneThatMetAStray…` | 18 | 18 |
| `PullTurnStoriesTest.totalsThatNeverCome…` | 17 | 19 |
| `SlowNodeStoriesTest.soDoesOneAmongNodes…` | 11 | 7 |
| `DeadSourceStoriesTest.aJunctionSays…` | 7 | 7 |
| `CohortStoriesTest.aShortWaitLimitIsNotPutOff`, both forms of 40 | 4 | 5 |
| `OfferedCallStoriesTest.aGroupThatCannotCommit…` | 1 | 2 |
| `DiskSnapshotStoriesTest.copiesOfRunningNodes…AfterACleanStop…` | 0 | 12 |

The first seven pass by the luck of their timing, and I did not find out whether each story or the system is at fault. They are unchanged. They pass again because the
extra roll proved needless, and because no client read the two numbers, so both went.

The eighth was a real fault of 0.6.0. A clean stop rolls the log and deletes the last segment's witness, so that a copy of the running node cannot later pass for the folder.
That deletion was synced only if the roll happened to rewrite the identity file too. After a power cut the witness could come back, and three old copies then served an old value.
A roll now syncs the folder after the deletion.

## Checks

| Planted fault | Caught by |
|---|---|
| No version in packets' headers | The simulator's check of marks |
| Open packets not sent before the raise | `RaisedPacketsTest` |
| Reads not held; no refusal at the relay; roster ignored; map not raised after a trial; no snapshot after the raise | `RollingUpgradeStoriesTest`, for each of them |
| A group at version 6 runs a new method | `VersionTest` |

The missing snapshot and the method at version 6 survived my first tests: the stories' small logs set off snapshots anyway, and the relay's refusal hid the group's.

The simulator ran 4,500 seeds without a violation, and in them 1,413 upgrades were begun during faults and finished.

On three real nodes with 60 MiB of values and one counting client, on a busy machine, `upgrade finish` took 1.7 s with the start of its JVM, and the longest call meanwhile took 89 ms (one run).
In six more runs the command was killed together with one node or all three, within 40 ms of each of its three steps. Each time a second run finished the upgrade, and every call counted once.
