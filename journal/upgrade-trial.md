# An upgrade opens the folders whole, or changes nothing

**Problem.** Release 0.4.0 converted a folder at its first start, even with no peer in reach, so one node that was upgraded by mistake had
no way back. Where an old log or differing replicas left a doubt, it guessed. Three known issues lost data that way, and each fix of a
guess had uncovered another (`bugs/upgrade-*`).

## Where the trial's writes go

Only the last option was built.

| Option | Why not |
|---|---|
| Check the old files read-only, then convert in place. | Logs end at different places, so comparing needs its own levelling, splits and membership, and a second replay. It would not show that the new release can elect or fit in memory. |
| Copy the folder. | It takes twice the disk, and the copies' creation times make them suspect. |
| Link every old file under a new name. | It needs hard links. |
| Lay a disk over the old files (`TrialDisk`). | Chosen. New files get a prefix, and a deletion is an empty file. |

One rename commits a folder, since every release refuses a segment of a later format. So no instant exists at which both releases, or
neither, would open it. The old segment is not sealed, and the mark in shared memory is not raised: either would tell the old release
that it had lost data.

**A wrong guess.** The first version raised the mark after the renames. `TrialTest` crashed in between, once the trial had freed the old
segments, and the new log then looked like an old copy. The mark is now cleared first.

## Who decides

The old release takes part without knowing it: an operator may start it on any folder that is not yet committed, and it may then serve.

- **Each trial has a random id, and the verdict lists them.** A plain "committed" in the directory's log would also bind a folder on which
  the old release had run since. Such a node now stops.
- **The verdict is in each packet's header** until the receiver is known to have it, and a node commits before it reads on. As a separate
  message, it would let a call be acknowledged by a folder that the old release could still open.
- **A trial hears only one trial of each peer.** One that was left over has higher terms than whatever the old release wrote elsewhere.
  Restarting it by itself makes its peers stale in turn, which on paper can go round for ever. Numbered attempts would restart innocent
  nodes after the commonest slip, a lone node that was upgraded too early. So this is one more refusal.
- **A refusal abandons the trial,** or its snapshots would hide the doubtful entry from the next start. It binds only the trials that met the refuser.
- **An empty folder is no member.** It could not throw away what it got on trial.
- **A folder that the old release left blank is committed before it gets an identity.** In the other order, a node that died in between stayed on trial for good.
- **The directory serves only the map and announcements,** so that nobody is added, removed or repaired.

## What counts as a guess

Both the lost pipelines and the shifted numbers begin with a hold of 0.3.0 that showed a map, whose heap a replay cannot repeat. Refusing
every such hold would refuse any cluster that had pipelined an `HGET`. Trusting a hold that later entries show to be granted would leave
the numbers in doubt, since a restart could have refused it. So the upgrade is refused unless the map is clearly on one side of the 8 KiB:
over twice that, or under half, or under a quarter if it has arrays or layered sums. Those margins [follow from 0.3.0's source](bugs/upgrade-margins-for-holds.md). The largest
change that was seen on real nodes is [a fifth](bugs/upgrade-replays-refused-hold-as-lock.md). On real nodes, hashes of 120 counts were upgraded,
and those of 200 refused. Release 0.4.0 then started on the same folders, and its backup was restored.

`ReadAhead`, the count of unmade pieces and the logging of `align-numbers` are gone. `OldHolds` and `OldNumbers` now guess only for `salvage`,
which also withholds its all-clear for a doubtful hold. This rule adds more than it deletes: about 1,750 lines of product code, against 290.

## Planted bugs

Each was run against `TrialTest`, or against `TrialStoriesTest`, `InheritedDifferenceTest` and `OldPipelinesTest`.

| Where | Caught | Not caught |
|---|---|---|
| The folder | The old segment is sealed. An old file is deleted. The mark is raised on trial, or is not cleared. A trial is resumed after the old release has run. The first rename is not synced. The verdict is not read again. | |
| The verdict | Calls are served on trial. A member is not waited for. Any verdict is obeyed. A refusal is not durable. Trials mix. Empty folders and trials hear each other. | Only the trial hears the empty folder, since the other side still drops its packets. |
| The checks | No comparison is awaited. A majority's is enough. The estimate is ignored. The group's clock runs. | An audit that the old release logged counts. The stories apply the rest of the log before any poll. |

`TrialFaultsTest` kills a busy cluster, and upgrades it under crashes, power cuts and failing disks. It passed 600 seeds, and four more with
48 or 120 nodes.
