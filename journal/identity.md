# Identities that cannot recur

## The problem

A cluster was known by a typed name, a node by its address, and a current disk by a mark named after a path. Six scripts on real
processes each got a wrong answer from one slip: a moved folder started from its old path, a folder started twice, a cluster
created or restored again under its name, retired founders that returned, one wiped disk beside one old copy, and a folder emptied
under its node. The simulator had missed them all, because it harmed one disk at a time and never copied one.

They have two causes. Nobody but a node itself remembered how far its disk had got. And recovery counted a blank replica's word,
though that says no more than a dead node's silence. [The manual](../docs/identity.md) and [the node's notes](../node/README.md#identity) have the design; this has the reasons.

## The cluster's id

| Option | Verdict |
|---|---|
| `init` prints an id to give to the other founders | It is no longer the same command everywhere, and a script would reuse the id. |
| The first founder draws it, and the others adopt it | A founder that was prepared again would adopt an old cluster's id, with empty replicas that count. |
| A hash of tokens that `init` draws | Folders baked into an image would give the same id each time, and all founders would have to talk to all. |
| **Each founder draws a token at its first start; the first founder gathers them and draws the id** | Chosen. Every founder had to run before, too, since a new replica needs every other's word. |

The id went into the map's existing text field, so no format changed and old logs replay as they did. An upgraded cluster keeps its
bare name. Drawing it a new id would have needed an agreement among running nodes, and would have voided its tokens.

## Epochs

A counter alone cannot tell two copies apart, and a random number alone cannot tell which is later, so an epoch has both. An epoch
for each start still misses a copy taken in mid-run, which is the usual kind. So packets also carry a count of durable writes. That
and two nonces cost 17 to 21 bytes a packet. The count is one more record in a frame that is synced anyway. We did not time either.

We first meant to keep epochs in each group's log. That needs a leader, and the case that matters most is a cold start without one.

- **A stale process must not fence a sound one.** With "the later epoch wins", a forgotten unit file would stop the real node. So a
  doubtful claim waits a second while the accepted process is asked whether it lives. Only liveness rests on that second.
- **A stale folder is not accepted while no majority serves.** It could not help, and accepting it would make the true folder stale
  in turn. One slip would then cost a salvage, where now the operator only has to start the right folder.
- **Watermarks travel with memberships.** Backups do not speak to a voter that is down, so a newcomer knew nothing of it, and could
  have made a majority with its old folder.

## A blank replica's word

"One disk blank, one rebooted" used to recover by itself. From inside, it cannot be told from "one blank, one old copy", nor from
retired founders. We chose to refuse, and to let `trust-disk` supply the missing fact. The price: a disk that is lost in a power
cut now needs one command for each rebooted node. A power cut alone still needs none.

## The mark

| Option | Verdict |
|---|---|
| Remove it | Any crash beside a dead node would need the operator. |
| Let it count only with the word of a peer that never stopped | Sound against everything, but two crashes beside a dead node would need the operator. |
| **Name it by an id in the folder, lock it, and let peers' watermarks overrule it** | Chosen. One case is left: two folders left behind together on machines that have not rebooted, out of the third node's reach. |

## Tickets

A ticket that left the mark in force is unsafe: the mark vouches for the original beside the node that was dead, and the ticket for a
copy beside its holder. So leaving a ticket gives up the mark. That makes the restart depend on one peer, which is why a ticket is left
only when another is down already. Nodes that stop together leave none with each other.

## What failed

| What the simulator or a reading showed | Cure |
|---|---|
| A wiped node started over twice, the second time after it had recovered, because another peer knew a later epoch. 2 seeds of 1,500. | It starts over at the cluster's time, which is above any count of starts. |
| Two processes of a node displaced each other for ever, in 27 seeds of 1,000. Queries to the challenger used up the rate limit for asking the accepted one. | The probe has its own timer. |
| A backup that had only missed a split counted as unproven, so one lost disk needed the operator. | A range that a trusted replica held in this run is proven. |
| Two folders left behind together accepted each other while the third node was still waiting out its second. | It objects at once, and a node that starts out trusted waits for objections. |
| A replica waited for ever to copy from a witness that had testified and then lost its disk or left the group, and `trust-disk` did not help. 2 seeds of 18,000. | The testimony of a donor that is silent or empty is dropped. |
| Two moved nodes never met, as the only node that knew both was blank and not yet accepted. | It is asked too. |

## What an operator's trial found

Scripted slips on real processes, by somebody who had read only the manual, found what the simulator could not: it had no folders
of 0.1.0, harmed no disk of a two-node cluster, and has no `--advertise`.

| Slip | Cause | Cure, and what else was weighed |
|---|---|---|
| Two nodes, one emptied and one left behind in a move: 4 after 9. | One trusted voter of two is in every quorum, but its mark had been overruled only in the lost disk. | The survivor needs `trust-disk`. Exempting one that had never restarted would leave a paused original beside its copy. |
| Two folders of an abandoned upgrade overruled the current third: 6 after 105. One such folder condemned two current ones. | Every folder of 0.1.0 begins at epoch 1, so a later one looked like an old copy. | Compare the terms at the upgrade. Log positions also move when a lone old node starts on a copy, and cluster time lags on disk; terms move only if a majority ran. |
| All three on copies from before the upgrade: 6 after 8. | The copies had no mark's name. | Derive it from the end of the log. Marking such a copy as lost would have spoilt the way back, so it is refused untouched. |
| `trust-disk` accepted folders fresh from the old `init`: 1 after 5. | That `init` made voters. | An unused seat becomes a founder's plan. Calling it lost would have stranded a cluster that was prepared and never started. |
| Empty folders at the upgrade condemned the real ones. | With no watermark, a blank claim passed as the node's own history. | It waits for a majority like any other blank one. |
| A sole founder, prepared again, made a second cluster. | It had nobody to ask. | The first founder listens for 0.7 s, since a running cluster keeps dialing it. Every creation pays that. |
| A blank node with a copied address displaced a stopped one. | It only checked that nobody else answered there. | It must reach itself there. |
| Nodes stopped in turn, and the first two started: stuck. | The second left its ticket with the third. | None: keeping the mark beside a ticket is unsafe, as above. The manual and `status` now say so. |

## Planted bugs

Each was planted alone, and run against `IdentityStoriesTest` and, where a figure is given, seeds 1 to 500. Seeds whose search for
a linearization ran out of room are left out, as one did without any bug.

| Bug | Stories that fail | Seeds that fail |
|---|---|---|
| Every history reaches every watermark | 5 | 5 |
| Packets are not checked against epochs | 5 | 8 |
| A stale folder keeps its trust | 4 | 0 |
| A ticket is honoured that was never left | 3 | 13 |
| Watermarks are not saved | 2 | 0 |
| Watermarks do not travel | 1 | 0 |
| A ticket leaves the mark in force | 1 | 0 |
| The id has no random part | 1 | 26 |
| An epoch is accepted before that is durable | 1 | |
| Writes are reported before their sync | 1 | |
| A replaced peer's testimony is kept | 1 | |
| Nobody waits for objections | 1 | |
| A lost replica's word counts | 0, but 1 in `ReplicaTest` | 0 |
| A late founder founds all the same | 1 | |
| The receiver's epoch is not checked | 1 | |

Random seeds are the weaker guard here: most of these bugs need a move, a restart and a partition in one order, and three of the
stories were written or sharpened because a bug had gone unnoticed. In whole nodes, epochs hide the two bugs that are third and second
from last. So the late founder's story keeps it from its peers. The last needs two processes at one address, which the simulator does not have, so its
story changes the receiver's epoch in packets that it has held back.

## Starting over takes a vote

Eight of 15 failing seeds in 100,000 had one root. A stale copy started over on one peer's word, and its new history outranked every
watermark. Any peer that missed the true process for a second accepted it, and then made the true folder start over too. `Bystanders`
and `Rivalry` each patched one consequence. In a trial by others, a left-behind folder, one link down and one reboot left 102 of 200
runs stuck; two local patches left 92, and a model in which only the directory grants a start-over left 2.

So a refusal now destroys nothing, and `Rejoin` is the only way to start over.

| Option | Verdict |
|---|---|
| A call to the directory, decided in its log | A state machine cannot tell whether the true process lives, so the majority would only be repeating one peer's word. And a directory of two cannot commit without the node that asks. |
| The map fences the old folders as soon as the grant commits | A copy that is granted and then dies would have condemned the true folder for nothing. |
| Let a folder that all its partners accept keep its trust | It would save a refill of a few milliseconds, and needs a second kind of history and a durable promise from each partner. |
| **The directory's voters and those of each group vote directly, and the node then announces its first epoch** | Chosen. The count is the one by which `Recovery` would refill each replica, so a start-over is granted only when it can finish. |

Only the chosen one was built; the others fell on paper. `RandomLeftBehindTest` is our form of that trial, and also requires that the true
folder is the one to go on. At 442e9e6 it failed 168 of 200 runs, 82 of them by never becoming healthy. It now fails none.

- **Two nodes must not start over on each other's word.** A node that votes discards the votes that it has gathered for itself.
- **Of two live processes, the lower `Rank` stops.** Both compare the same pair, where `Rivalry` had each guess how patient to be.
  The simulator now fails a seed in which both stop; it used to start one again.
- **A refusal by a stray is ignored.** Old folders that have accepted each other refuse the true ones in just the same way.
- **What failed:** a refused node that still led its groups. The partner that refused it never got the children of a split, so it could
  not vote for them, and neither side moved (2 seeds of about 2,650). A refused node now hands its groups over.

## A founder's early copy

A copy from when the cluster had one node knows nobody to ask. It had been filtered out of the simulator as impossible, but it handed
out 2 to 6 again with both peers running.

No rule on messages alone can help without a timer: a lone node after a reboot, and an early copy whose peers' packets are late, have the
same disk and hear the same silence. One must serve, so the other will. That leaves other evidence.

| Option | Verdict |
|---|---|
| `trust-disk` after every reboot of a one-node cluster | Sound, but a container or a laptop would never come back by itself. |
| A record outside the folder that outlives a reboot | Containers have no such place, and a machine's snapshot includes it. |
| Listen for 1.5 s | Wrong whenever the founder boots before its peers, as after a power cut. The simulator could not draw it freely. |
| **Record the creation time of the folder's `lock` file, and listen as well** | Chosen. A copy of the files needs no timer, and the simulator draws it under every fault. Only a snapshot of the whole disk is left to the timer. |

Inode numbers were passed over, since some file systems renumber at each mount and ext4 reuses them. Where there is no creation time,
Java gives the time of the last change, which is as steady because nothing writes that file.

The listening covers any recovery with no trusted witness, so it also protects a cluster that has moved whole from its old machines. Those
know nobody who could refuse them, so the map keeps each node's former address and its partners knock there every 400 ms. The price is up
to 1.5 s more after a power cut.

## Smaller causes

| Symptom | Cause and cure |
|---|---|
| A child stopped at one death | A backup that had missed the split waited for every voter. Its disk was proven before the split, so it has promised nothing, and now needs only a source to copy from. |
| `trust-disk` was refused when needed | `status` looked only at the newest voters, and recovery also waits for one whose removal is not committed. `status` now goes by whom the replicas wait for. |
| A client knew only a founder that was drained | A removed node stays 5 s and redirects. It cannot stay for good, as scripts wait for its exit. |
| The same, with the node lingering | A client that knew no other node ignored the request to move on. Both clients now connect to the same node again, for its list. |
| Two nodes swapped addresses and never met | Seen once `--join` could go stale in the simulator. A moved node now knocks at its own old address. |
| A stray copy ran on unnoticed | It reached only the true process of its own node. That one now tells its peers. |
| Half of four voters lost, and `status` said "electing" | Seen once the simulator followed the advice. It now names the way out. |

## Without the timer

Two cases still rested on the 1.5 s: a snapshot of a founder's whole disk, and old folders of a whole group. What a snapshot does when it boots
is settled when it is taken, so nothing that the cluster does later can help. The only choice is who pays.

| Case | Rule | Price, and what else was weighed |
|---|---|---|
| A sole voter without its mark | It waits for `trust-disk`, unless it has `--stays-alone`. The simulator now rolls half of its old disks back as snapshots. | A one-node container needs the flag. Exempting a clean stop would have left snapshots of stopped machines. `muster local` gives the flag, as its nodes share one folder. |
| No voter is trusted | Most must run on their original files (`Trust.COPIED`). | A cluster that moves all at once needs `trust-disk --all`, whose advice is to delete the originals first. A power cut needs nothing, nor does a rolling move, whose later folders refuse the earlier ones. |

The originals of a cluster that moved all at once are, byte for byte, a cluster after a power cut. Refusing them means refusing every power cut, so
they are left to the timer, but it now takes a false statement as well. A folder's first start after an upgrade is exempt, so that upgrading stays one step.

## Half of the voters

Seed 61105337 found two replicas that differed at one index. A move had left a group with four voters. Two of them removed a third, which made them a
majority of the three that were left, and committed three more entries before the other two heard of it. Then both disks went back. The other two were
trusted and in every quorum of the four, so they refilled the lost ones, and the entries were gone with no sign. Every move passes through that state.

Recovery now needs a trusted majority and not just half, so this is refused like any two lost disks of three. The same holds for two voters with a learner,
whom the lost one may have promoted. Committing a change on a majority of the old voters too would have kept such a group alive, but it needs
acknowledgements from a node that has been removed, in the code that every call depends on.

## A ticket for a slow peer

On a machine with a load near 200, `PodsIT` stopped a node beside a dead one, and it left no ticket, so its groups waited for the dead node. It had
looked for a holder at one instant, among the peers that had answered in the last 300 ms. A scripted story with a paused peer shows the same. A node
that finds no holder now waits up to 2 s for its silent partners. The last node of a cluster that is stopped one by one pays those 2 s.
