# Salvage in place of a forced recovery

## The problem

A group that has lost two disks of three must refuse calls, and the operator needs a way on. Version 0.1.0 had
`force-recovery`, which took the group back in time where it stood. [Its journal](recovery.md) shows the cost: eras in the
terms, stand-ins, undone children and renewed maps, with a check on every append, and six cases still open. A trial then
left two sides of one forced cluster apart for good, both healthy, with 41,037 values handed out twice.

Every one of those faults has the same cause. The old history and the new one share a cluster id, so each message, log
position and client has to be judged by which history it is from.

## Options

| Option | Verdict |
|---|---|
| Mend the open cases | An absent majority cannot be told anything, so at least one can never be mended. |
| Force in place, and give the cluster a new id | Every node would have to rewrite its folder at one instant. A mistake would also destroy the only evidence. |
| Take a backup from the stuck cluster's running nodes | It needs nodes that start, and reads nothing that a node has set aside as damaged. |
| **Read the folders offline into a backup** | Chosen. It changes nothing, can be run again when a disk turns up, and adds nothing to a running node. The price is that the whole cluster stops for one stuck group. |

## Decisions

- **The node's own loader, not a second one.** Salvage builds a `Node` on a store that drops writes and shows one group's
  record, with the commit index raised to the end of the log. New kinds of entry therefore need no work here.
- **Load everything twice.** Where a copy's range ends depends on the splits in its log, and whether a split takes effect
  depends on the members at that entry. Reading that from the entries would repeat the rule. So each replica is loaded once
  to see what it holds, and the winners again to write them. That is four loads for three replicas, of one group at a time.
- **The whole log, committed or not.** The commit index is saved only now and then, so acknowledged calls lie past it. The
  most advanced log among a majority has all of them, as in an election, and what else it has got no answer.
- **When nothing is missing.** Only if most of the best copy's voters gave a folder with a record of that very group, never
  marked as lost. A wiped node that has joined again is no witness. A majority was first enough even with no marks, and gave the all-clear
  for a log that had lost whole frames beside one that had missed them (`SalvageStoriesTest`). Salvage now asks what a rebooted group does:
  marks on a majority, or else every voter.
- **Past the damage.** A node keeps the last state that it has whole, which is nothing if its first log file is gone. Salvage
  also tries each later stretch of the log and each snapshot by itself, and the loader refuses those with a gap.
- **The directory may be older than the data.** It would then hand out a namespace's generation again, and the new namespace
  would hold an old run's objects. So the generations that the groups know of are put into it before it is written.

## What failed

We first ranked any copy of a child above every copy of its parent, since a child exists only after its split. That is false
once uncommitted entries are applied: a deposed primary's log held a split that nobody else had, and its child hid three later
calls. One of 400 random seeds found it, with all the folders given. A child that has no record of its own on the disk now ranks
as its parent's log does. 1,500 seeds then passed, each with four instants, all folders and a random few.

The first recording of a forced cluster grew from three nodes to four, which splits nothing, so it passed while testing
nothing. The group ids in salvage's own report gave that away. The recordings now grow to six, and we checked once with a
print that they replay cessions and folds.

## What is left of the force

Old logs must replay as they did, and a node that missed a force may first come back after the upgrade. Left alone, it would
stop on "the leader has every committed entry", remove live replicas with a membership that the force undid, or make a second
owner of a range. `LegacyForces` keeps the few tests that prevent that. Nothing opens an era any more.

Such a node first gave up its undone data on the first word from the others. It then counted as lost, and since an upgrade makes
every disk suspect, the other two waited for `trust-disk`. It now keeps the data until the group has a primary, and a removal
that a force undid does not count as a loss.
