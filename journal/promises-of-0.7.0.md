# The promises of 0.7.0, checked on real processes

A model that had written none of the product took the promises from the brief and the manual, recorded what clients sent and got back while nodes and workers failed, and checked each record.
**No answer was wrong and no confirmed call was lost.** One fault halted a node, and two passages of the manual were untrue. All three have been mended.

## The method

Each node was an unchanged build, on a host of its own behind a router that could drop, throttle and reset packets. All hosts and clients shared three cores of a busy machine.
Four workers ran every load at once: the Python and Java clients of 0.7.0, and those of 0.6.0. Beside them ran a `Run`, the Redis port, `muster call`, and fresh clients that were pinned to one node,
since a client that has seen nothing cannot notice a loss by itself. Unnamed calls had deadlines of 2 ms to 3 s, so many outcomes were unknown on purpose.

A *power cut* killed the process, removed its mark from shared memory, and took back some or all sectors of the writes that it had not synced. An *old disk* was a copy that was written back over the same files,
which looks like a snapshot. After each step, every load of every worker had to go on. An error that the manual does not allow, a node that ended by itself and an error in a node's log also failed a story.

## The list

| | Promise | How it was checked |
|---|---|---|
| Answers | Calls take effect in real-time order, and a minority never answers from stale state (P2, P5). | Every add and read of eight counters, through all interfaces, against all that had ended or begun. One clock timed them all. |
| | A call is atomic, as are `merge-all`, `get-all` and a Redis transaction. | Two keys that rise together were never seen to differ. |
| | A call that did not happen never runs, and any other runs at most once. | Each such merge had a key of its own, which was read at the end. |
| | Floating sums are exact. | They equalled `math.fsum` of the merges that had counted. |
| Durability | A confirmed call survives a minority's crash, or its old or empty disk (P1). | The same rules, and final reads of every object. |
| Exactly once | A numbered repeat gives the first result (P3). | Repeats through the Redis port and the command line, also at other nodes. |
| | A named worker that is run again, or twice at once, gets its results. Steps run once, and checkpoints stay. | All runs' results of each call were compared, and each `resume` with the checkpoints before it. |
| | A barrier or an allreduce waits for all, and gives all one round and total (P4). | Each release against each party's arrival, and every element of each total, in chains and call by call. |
| Tasks | Each task's writes are made once, by one attempt, in order, and none after the set is done (P6). | Each attempt wrote a random mark into up to four objects. Plain sets, waves, tiny tasks and teams were read when each worker ended, and again at the end. |
| Leases | An item leaves its queue once, and only by a confirm. | Every item was followed from its put to a confirm, a take or the last drain. Only an unanswered confirm or take excused one. |
| | Lease numbers rise. No item has two holders, and permits are neither exceeded nor leaked. | From the times of grants and their ends. A dead holder's permit counted as held for its whole lease. |
| Wills | A dead holder's item goes to another at once, and a node's failure ends no lease. | Holders were killed after faults, and their items came within 0.7 s. Each worker always held an item, and only one that was paused for 12 s was allowed to lose it. |
| Batches | `put-all` adds all or none, side by side and in order. One lease holds all of a `receive-many`. | A queue that nobody read until the end, and the rules for items. |
| Runs | Each call has one right result, and a node's failure begins none again. | Every result and every beginning was recorded. Drivers and their workers were killed. |
| Upgrades | Nodes and clients of both releases keep every promise together, and a node can go back until the finish. | The rules above, also for a named `receive` and a `Run` of 0.6.0. New methods had to be refused by naming `upgrade finish`, and only before it. |
| Five replicas | Any two nodes may die or lose their disks, and one may be dead while another reboots. | Service was required with no operator. |
| | With fewer than five nodes, the groups are rebuilt with three replicas, and grow again. | A third node was then killed, and service was required. |
| Power cuts | Five replicas serve with one node left down. One wrong folder is harmless, and so are two while the other three are in reach. | See the stories below. |
| Slow nodes | A lossy node stands aside, and the cluster still bears a death. | `muster status`, and service. **This failed.** |
| Backups | A backup is of one instant, and one namespace can be restored beside the others. | Some instant had to fit all eight restored counters. |
| Tenants | A tenant's token reaches no other namespace. | Fresh clients tried at every node throughout the secured story, whose workers all had that token. |

**Not checked here:** latches, values, `compare-and-set`, leases with a time to live, deployed types, quotas and full nodes, values over 110 KiB, a restore of a whole cluster, salvage, drains, zones,
moved or cloned folders, Redis pipelines other than one transaction, `reuse=True`, launched workers, forests, models, and every figure of speed.
Real-time order was checked for each object, and across objects only by rounds, tasks and backups. A comparison with the list for 0.5.0 added the order of a task's writes and the floating sums.

## The stories

| Story | Nodes | Faults |
|---|---|---|
| Upgrade | 3 | A rolling upgrade with a power cut, a cut link, a backup and one node going back; a finish whose command and a node are killed; a disk of 0.6.0 after the raise; a power cut of all. |
| Five | 5 | Only three have the last calls when the power fails. One of them boots last, one late, and one on a disk that nobody knows to be old. Then a power cut with one left down, a second death, the rebuilding, a third death, and the return of all, one with an empty disk. |
| Aside | 3, secured | A node loses 4% of its packets, and another dies. The lossy one gets an empty disk. A cordon, a stuttering node, a cut and a power cut follow. |
| Lone | 3 | Nothing but one allreduce of 32 to 110 KiB, so that the nodes see a [lone caller](light-rounds.md#the-allreduce). Another caller breaks in now and then, before each drawn fault. |
| Quick | 3 | Nothing but unpaced rounds, for which node threads poll, with the same faults. |

Longer stories drew their steps. They had overlapping faults of 16 kinds on three to five nodes, also of mixed releases, and power cuts beside old and empty disks on five and six.
Others tore the rebuilding and the growth after it, or joined the two nodes that had been left out with a third on a disk from before, which makes a majority of the old five.

| | The five stories on commit 8e481fe6 | All 29 whole records, from 1ed6fefe to that commit |
|---|---|---|
| Answers, of which none was wrong | 89,570 | 771,753 |
| Of those, to clients of 0.6.0 | 35,295 | 271,758 |
| Named `receive`s of 0.6.0 that were confirmed | 419 | 3,539 |
| Unknown outcomes; calls that did not happen | 9,572; 1,412 | 88,997; 9,732 |
| Rounds as a lone caller's; rounds of under 25 ms | 1,619; 212 | 13,470; 542 |
| Nodes killed; stopped; paused | 6; 4; 2 | 76; 18; 27 |
| Nodes that lost power | 20 | 118 |
| Old disks; empty disks | 2; 2 | 25; 23 |
| Cuts; spells of packet loss | 5; 2 | 79; 26 |
| Workers killed; paused; run twice at once | 12; 1; 2 | 79; 16; 23 |

Commit 8e481fe6 has the release's last changes to nodes and to clients' networking. The rebuilding, a lone allreduce of four parties and the story of the halt were also repeated on it.
The three records that the halt cut short are not counted. Operators vouched for disks only where a rebooted node stood beside a wrong disk or that halt.

## The checker

Each record was also doctored in every way that applied to it, of 42 in all, and the rule for that promise had to find one more violation. Among them were a number given twice, a stale read,
a refused merge that ran, a float sum one bit off, an early barrier, two attempts mixed, a vanished item, a torn batch, a third permit, a backup with one counter behind, and a call that began again. All were caught, but for a stale read of a map in two early records that never wrote that map.

It was also shown a real loss, from a case that the manual [does not promise](../docs/identity.md#where-safety-is-impossible): two old disks of five, beside a third node that stays down. It found 27 stale reads.
With that node started first, and the three right disks vouched for, it found none.

## Finds

| Find | Seen | What came of it |
|---|---|---|
| [A node that lost packets halted](bugs/lossy-node-halts-beside-a-death.md) when it heard from fewer than two others. So in a cluster of three, one death stopped everything. | Three times, and not without the loss. | Mended in 462cd75e. The shortest story that had failed then passed unchanged. The two longer ones passed with their seeds, in slightly later forms. |
| The Redis port's password picks a namespace only in a secured cluster. Otherwise any password is accepted, and writes go to the default namespace. | The recorder's own first run wrote there. | The manual says so now. |
| After a power cut, five replicas of which two are on old disks wait for an operator, though all five are up. The manual's list lacked that. | Twice. With one old or empty disk they served. | It is listed now. `trust-disk` for the other three lost nothing. |

## Wrong guesses

- The first old disks were copied before the others were cut off. Those had then heard of later writes, and knew the disks to be old, so the story was far easier than it was meant to be. That showed only because the loss above failed to appear.
- The first recorder of the lone allreduce took 13 ms for a round, which is too slow for a lone caller. The rounds that count as lone or quick are judged from the record's times. Nothing shows that a thread really polled, and on such busy cores it mostly rests.
- Three failures were the scripts' own: one looked for the wrong words in `muster status`, one did not open a `Run` again after an outage had outlasted its deadline, and one is the Redis password above.
- We expected the rebuilding to be the weak place, since it leaves a majority of the old voters behind. That majority never served.
