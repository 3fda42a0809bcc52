# The simulator, and what it found

## The problem

A wrong model is invisible to its user, and the dangerous states need three or four faults within milliseconds. The
rule for old and empty disks had been tried only on a small model, with no splits, moves or snapshots.

## Choices

- **Whole nodes and the public client**, not Raft alone. Most of the bugs below lie where Raft meets splits, snapshots
  and placement.
- **Blocking calls inside the linearizability search.** A wait is two steps, parking and being woken or withdrawn, so
  barrier safety and wait limits need no checker of their own. A namespace's drop needs no search: the latest instant
  that it can have happened is the best one, and every call is clipped to it.
- **Reads are placed first.** Trying calls in the order of their answers was fine until pinned clients kept dozens of
  reads open. Then 4,000 seeds no longer finished in 80 s on 16 cores. A read that fits is now the only move tried.

## The first version was too weak

It passed 13,998 of 14,000 seeds, and the two failures were its own. Planted bugs showed why. Clients left a cut-off
primary before it could answer them wrongly, and an early acknowledgement shows in a history only if power fails within
that millisecond. The second version adds a client pinned to each node, a check that an answered entry is synced on a
majority, deposed primaries that wake beside a forgetful backup, and chains of aimed faults.

| Planted bug | First version, failing seeds of 600 | Second, of 1,000 |
|---|---|---|
| Read without a quorum | 0 | 48 |
| Acknowledge before the sync | 5 | 849 |
| Recover on one witness's word | 6 | 36 |
| Count a recovering replica's acknowledgement | 0 | 6 |
| Trust a restarted disk | 14 | not run |
| Count the primary's own entry before its sync | 5 | not run |
| Vote before the sync | 3 | not run |
| Commit an earlier term's entry by counting | 0 | 0 |
| Skip a logged split by a snapshot | 0 | 0 |

That version still missed the last two. `planted-bugs.md` has the later, fuller trial.

## Bugs in Muster

| Seeds | What happened | Fix |
|---|---|---|
| 294 and 169, by reading them | A backup that had logged a split installed a later snapshot of the parent and never made the child. The child's only copy could be the primary's, so one lost disk would lose data. | Memberships list the splits before them. A replica applies those that it holds before giving up its log. |
| 68, 74, 90, 132, 169, 221, 294 | A replica that had only missed a split counted as a lost disk, or was never made. The child was stuck for good. | A node records the slots that it has held intact. A replica with no primary prompts the voters that have none. |
| 120 | The first fix changed the list of downloads while it was being walked. | Walk a copy. |
| 22056 and five more | After the first fix, a primary that was deposed and removed in one turn still replied, though only from committed entries. | Notice the change of role first. |
| 112466 | A sole voter led before its term was durable, lost power, and led the same term again. Its learner's log diverged. | A replica's own vote counts once it is durable. |
| 120470 | On slow disks, elections were given up before their votes had left, so hand-overs kept failing. | Time an election from when the vote is durable. |
| 118845 | A newcomer that restarted before hearing of its promotion stayed marked as lost. One real loss then stopped the directory for good. | The primary has it clear the mark before promoting it (see `recovery.md`). |
| 1004793 | On slow disks, a primary heard of its successor's term before its request for a vote, stood against it and won. Hand-overs failed for minutes. | A primary that is handing over waits a whole timeout before it stands. |
| 1067464 | A client that knew one node waited out a handshake that a power cut had left hanging. The node was drained meanwhile, so the client never learned of another. | It tries the same node again after 1.5 s. A client that is away for as long as all its nodes take to leave is still stranded. |
| 2022724, 2026571, 2041932 | A late copy of an earlier backup's pause stopped a group for 2 s, and the next backup was refused. | A group remembers its last 16 pauses. |
| The M3 story | A client that stayed connected while every node it knew was replaced could never reconnect. | A node that starts to drain moves its clients on, and their next welcome lists the new nodes. |

Three failures were the simulator's own: a worker frozen after the last thaw (1408, 14069), and a founder that lost
power during creation and was started as if wiped (127577).

## Thirty thousand seeds on 8e2f6f2

Each fix was tried on that commit, switched on as late as possible so that the seed kept its story.

| Seeds | What happened | Fix |
|---|---|---|
| 3003068, 3024408 | A node searched only for peers that it had never met. When all that it had met moved, and none knew its address, it was cut off for good. | It probes quiet partners, and searches for those that do not answer. |
| 3001477, 3012794 | A node that shared no group with a moved one accepted the folder that was left behind. Later it found the true folder stale, which gave up its trust just as a partner failed. | The true folder passes over such a verdict until all its partners are sound. That is as safe as a lost packet. Having bystanders forget was not: one may be about to join the group. A disk lost during the refill still stops the group. |
| 3010956 | Replicas differed. A drained node came back on a copy from when it was every group's sole voter, which is one of the impossible cases. | The simulator keeps no such copy. |
| 3025042 | The simulator's stand-in for `--join` named two removed nodes, so other removed nodes could not find the cluster. | It names members only. |
| 1700440, 3007867, 3026027 | The search ran out of room among 12 to 23 calls of unknown outcome. All three histories are linearizable. | See below. |

A wrong early choice made the search try every subset of the later unknown calls. Equal calls are now placed in the order they were
sent, and a position that has only used up more of them counts as seen. That cannot help an allreduce, whose contributions all
differ. So an unknown call is placed only just before a step that it does not commute with, and at first only two or four in a row.
The rules were measured only together. Each leaves orders out and adds none, so a mistake in one could raise a false alarm, but could
not pass a bad history. The first version did raise one (seed 4000839): of two unknown arrivals that opened a barrier together, each
was put off for the other. A step is now put off only if it answers nobody in its new place.
On 86,865 small random histories, 8,415 of them good, the search now agrees with the plain one; the first version differed on 626.

## Cost

A seed covers about 11 simulated seconds. 20,000 seeds took 192 s on 12 cores that other work shared. The profile is
flat: about 40% is in `Node.turn`, and about 40% of a run comes after the faults stop.

## The long runs

| Commit | Fresh seeds | Failed |
|---|---|---|
| fc9d8d7 | 100,000 from 1,000,000 | 2, both for lack of progress: 1004793 and 1067464 |
| 818bd7e | 102,000 from 2,000,000 | 3, all the late pause |
| 4d5c523 | 102,000 from 3,000,000 | 0 |
| 100d914, with chains, folds and the backups' thread | 100,000 from 5,000,000 | 0 |

None of the five was a wrong answer. Each has a fix in the table above and a scripted test, because a seed tells another
story once the code changes. Such a run takes seven minutes on 26 cores.

## Fifteen failures in 100,000, and three checks that were too kind

At 1bc519f, 15 of the seeds from 9,000,000 failed. Nine came from [starting over on one peer's word](identity.md#starting-over-takes-a-vote)
and from `status` miscounting witnesses, and two from a client that knew only a drained founder. Four were the simulator's own: it waited for a
refill before giving the nodes room for it, and its history lacked the put with which `close` gives an item back.

| The check was | It is now | What that found |
|---|---|---|
| Every node of a seed that is short of memory was restarted before progress was checked. | Each group must first have a primary, or lack only a copy of its state. Nodes are restarted only after a stall of 15 s. | Nothing so far. Demanding a primary outright was wrong: a child's backups may have no room for it. |
| After two harmed disks, any stuck group passed. | Each stuck group must be on both disks, `trust-disk` is run wherever it is advised and true, and the advice that is left must be a salvage that gives every slot. | Advice that led nowhere, when half of four voters were lost. |
| `--join` always named two live members. | It is written once. Founders have none. | Two ways for moved nodes never to meet. |

## The campaign from seed 50,000,000, on 052a23cc

Of 100,008 seeds, 99,868 finished, and none gave a wrong answer. One filled its heap, and six made no progress after the faults stopped. Fixes were
tried alone on that commit, so that each seed kept its story.

| Seeds | What happened, and the fix |
|---|---|
| 50013356 | The search for a linearization filled the heap: a `delete` overlapped 16 changes that were answered far out of order. Remembering only a hash of each array saved the memory, but had not ended after three minutes. The search now soon tries the order of sending too. |
| 50010885, 50067417 | A blank node that had been refilled in one group no longer counted as absent, so `trust-disk` did not excuse it in the others. It now does. |
| 50061496 | Not a fault of the cluster. Two processes of one node had both started over, a bystander refused the survivor late, and by then another disk was old. The simulator now counts that as two harmed disks, and requires a salvage. |
| 50026364, 50031371 | Fixed. We suspected starvation, wrongly. A merge of 196 KB had run, but its copies were combined, and a combined call was never looked up. Each copy took 4 s to log, its relay handed the chain back after 2 s, and so the next copy came. `RetryLookup` now answers such totals from their records. |
| 50042523 | Waits that were handed back kept coming round, so a new call's stamp was always stale by its turn, and a barrier's last parties never arrived. Such waits now stay in the relay until the new call is in. |

## The campaigns from seed 61,000,000

These ran beside other work, on each hour's code. Seeds from 70,000,000 favoured harmed disks, copies, joins and drains.

| Seeds | What happened, and the fix |
|---|---|
| 61105337 | **Committed entries were lost**: [half of four voters](identity.md#half-of-the-voters) refilled the other half. |
| 61117552 | A stray process had the later start-over, so it outranked the accepted one and ran for ever, though every peer refused it. A start-over now outranks only a process that has not run past it. |
| 61211897 | While the directory was slow, a moved node and its neighbours announced the move at every pulse. Those calls filled the relays, and the directory's first map never got through. Each node now makes one at a time for a peer. |
| 61000446, and one in 250 | The allreduce's model lacked what it does when short of room: it forgets old totals, and a call whose reply was lost may have failed its round. Both are allowed only once some group's room has run short. |
| 61010710, 7700005 | The simulator's: a founder with no identity ignored its `--join`, which the server does not. |
| 61058693 | A folder was rolled back, and only a node with no replicas had met its later self. Its partners accepted it, and the refusal came after a reboot, when a second disk was old. The cluster rightly refused calls. The simulator now counts such a folder as harmed until it has started over, unless its node was removed (61213884). |
| 61312019, 61336502 | The search ran out of room among some 40 refusals by a full allreduce, each of which might have failed its round at any later time. It now first tries each only until its answer. Allowing one unknown call in a row did not help. |
| 61344103 | On 217af1c1, the search was undecided about an allreduce even with that change, after eight minutes. It was [decided later](#earlier-seeds-traced). |
| 70004797 | The simulator's: it judged who held a stuck group by a replica that had missed the group's move. It now asks the map too. |
| 80020163 | A parked call held under half of a tiny reserve, so its relay was not crowded and left it there, while the next call needed more than the rest. A line for the reserve now counts as crowding. |
| 80053373 | A wall clock jumped ahead and back round a restart, so the log held a later cluster time than the node, and the group refused every new stamp. A primary now takes up its group's time. |
| 80031491 | **Left.** A worker knew only the founder of a one-node cluster, and slept for a minute while that node was drained and left. No node can reach such a client, so it needs another address, which the simulator does not give it. |

## The campaign from seed 80,000,000, on a6c3c602

It was stopped after 59,326 of its 100,000 seeds, since the machine was needed for other checks. None showed a wrong answer, and five failed.
80020163, 80053373 and 80031491 are in the table above. 80056910 has the cause of 80020163: with only that fix switched on, 100 s into
its run on a6c3c602, its barrier opened within 8 s.
80043665 is an allreduce that the search cannot decide, like 61344103. 6,000 seeds from 81,000,000 passed on 60c23af3. A clean run of 100,000 seeds is still owed.

## The campaigns from seed 110,000,000

No build has passed 100,000 seeds. Each row is one range with no gaps, and plain seeds are those of `muster simulate`. Seeds from 120,000,000
favoured one to three faults, drawn by `SplittableRandom(seed)`. Those from 130,000,000 did too, on a patched simulator: even ones ran only
semaphores, odd ones only random calls and chains, and twice as many were short of memory.

| Commit | First seed | Seeds | Failed | Stopped unfinished |
|---|---|---|---|---|
| 1bcb7d91 | 110,000,000 | 33,640 | 5 | 2 |
| 1bcb7d91 | 120,000,000 | 2,174 | 0 | 0 |
| 1bcb7d91 | 130,000,000 | 12,011 | 5 | 1 |
| 65a76fc7 | 111,000,000 | 28,976 | 7 | 0 |
| 65a76fc7 | 131,000,000 | 7,951 | 3 | 0 |
| a1a5d282 | 112,000,000 | 3,136 | 2 | 0 |
| a1a5d282 | 121,000,000 | 957 | 0 | 0 |
| b34306d8 | 113,000,000 | 5,652 | 4 | 1 |
| b34306d8 | 122,000,000 | 1,672 | 1 | 0 |
| a121f0ed | 114,000,000 | 11,191 | 5 | 0 |
| a121f0ed | 115,000,000 | 477 | 0 | 0 |

| Seeds | Cause |
|---|---|
| 130003058 | **A wrong answer**, fixed: [a rerun was given a released lease](bugs/rerun-given-a-released-lease.md). |
| 112000381, 113000286, 113003466, 113005282 | **A wrong answer**, fixed: [an old refusal answered a new wait](bugs/old-refusal-answers-a-new-wait.md). |
| 110023136 | Leaked permits, fixed: [a late copy outlived two withdrawals](bugs/late-copy-outlives-two-withdrawals.md). |
| 110000171, 110006978 | Fixed: [a bystander recorded a stray copy](bugs/bystander-records-a-stray-copy.md). |
| 110005910 | Fixed: [a waiting entry was blamed for two deaths](bugs/waiting-entry-blamed-for-two-deaths.md). |
| 131000155 | Fixed: [a forgotten partner was taken for a bystander](bugs/forgotten-partner-taken-for-a-bystander.md). |
| 111018107 | Fixed: [a move stuck in a swap](bugs/move-stuck-in-an-unwanted-swap.md). |
| 130010303, 111012164 | Fixed: [a rare slow sync kept primaries away](bugs/rare-slow-sync-keeps-primaries-away.md). |
| 110014327, 111023559, 130009785 | **A wrong answer**: [a resumed wait lapsed at its old limit](bugs/resumed-wait-lapses-at-old-limit.md). |
| 111003992, 111028685, 131007878 | The check's, mended. An unnamed `acquire` ended `EXPIRED` with its permits held, and no clean `close` followed. The ledger took the next equal call for its answer. |
| 130000603, 131005261 | The search could not decide a map with many calls side by side. With chained calls tried in the order they began, both pass in under 10 s. |
| 130002709, and the unfinished 110015968, 110030673 and 130005573 | The search could not decide them, and all pass on 6d980b85, which records what allreduces refused. We saw that it was an allreduce in all but 110030673. |
| 114003939 | **A permit leaked past a clean `close`.** A rerun's `reacquire` was granted after its caller had given up. Its next one reached its limit, because another worker's rerun had overdrawn the semaphore. The client took that answer to mean that the lease was not held. See bugs/reacquire-limit-hides-held-lease.md. |
| 113004816 | Two copies of a folder started over at once, and a bystander recorded the one that lost, since it held nothing. It then became a learner beside two voters, and its refusal left only a salvage. Such a process is [no longer recorded](bugs/wrong-folder-condemns-current-one.md). |
| 114008382, 122001131 | The simulator's. One of two voters lost its disk while their group had a learner. That [rightly takes a salvage](#small-clusters), but the run demanded progress. |
| 112001190, 114005603, 114009958 | The simulator's. A sole founder was [rolled back to before its first start](#small-clusters), and made a new cluster. We read the traces of the last two. |
| 111013599, 111014671 | A replica refused a snapshot for want of heap, again and again, and its group had no primary. That is how [stale pieces](bugs/stale-pieces-keep-snapshot-out.md) showed, and both pass on 65a76fc7 with only that fix. It changes their stories within the first three seconds, so that is likely and not proven. |
| 114010228 | Not fully traced, but it passes with [the fix for a late `NO_ROOM`](bugs/named-call-never-hears-no-room.md). Under unequal heaps and a queue of 1,621 bytes, a crowd's large merges were logged for three minutes and never ran. Each node held 53 KB, and the limit was 436 KB or more. |
| 113004820, unfinished | The work stalled after a disk was harmed in a small group. It was [traced later](#earlier-seeds-traced). |

"A chain went on after it had failed" and the clients' undocumented exceptions, which earlier runs had shown, did not come again.

## Earlier seeds, traced

Each was replayed on its own commit, where it failed again, and then with only the named fix applied there.

| Seeds | Commit | Cause |
|---|---|---|
| 220002692 | 444b8ee1 | **A wrong answer**: [an old refusal answered a new wait](bugs/old-refusal-answers-a-new-wait.md). It passes with that fix. |
| 210003364, 210004968 | 444b8ee1 | A newcomer [recorded a stray that held nothing](bugs/wrong-folder-condemns-current-one.md), and as a learner refused the true folder of one of two voters. Both pass with that rule. |
| 210006656 | 444b8ee1 | Two groups [stuck in a swap](bugs/move-stuck-in-an-unwanted-swap.md), with none of their four voters in the plan. It passes with that fix. |
| 210005098 | 444b8ee1 without 5c7e8cf0 and 4c54d83a | [A rare slow sync kept primaries away](bugs/rare-slow-sync-keeps-primaries-away.md). With that fix switched on once a node had run for 60 s, the story was the same for its first 55 s, and passed at 65 s. |
| 113004820 | b34306d8 | [A second voter lost its disk during its promotion](bugs/lost-second-voter-never-refilled.md). We saw that by ending the workers' mishaps at 30 s, and it passes with that fix. |
| 61344103 | 217af1c1 | **Linearizable.** We gave that commit [today's record of what allreduces refuse and forget](bugs/loosened-allreduce-model.md), which allows less than the old guesses. The traces agree as far as the undecided run's was written. |
| 80043665 | a6c3c602 | **Linearizable**, by the same means, once [a gap in that record](bugs/late-round-forgotten-unseen.md) had been closed. |

## Small clusters

The simulator drew three cases that no run could pass. One was [a bug](bugs/lone-founder-ignores-join.md). The other two are outside the promises.

**A sole founder that goes back to before its first start.** We had blamed the move that came with it, wrongly: that only let the audit tell the two lives apart. Such a folder is exactly what
`init` leaves, so whatever starts on the first day starts on it too. The manual now lists the case, and the simulator copies no sole founder's folder before it has served.

**One of two voters loses its disk beside a learner.** Half is no minority. The lost voter may have promoted the learner and gone on without the survivor, so the survivor's word is not enough.
We weighed asking the learner too, and did not build it. A learner that is still being filled looks like one that was promoted and then lost its disk, so it could answer only in the moment before its promotion.
The simulated operator now salvages, as `status` says, and the salvage must give every slot. That holds only if the disk really lost data. A folder that was merely refused must still recover, which is how 301010192 failed.

## The campaigns from seed 300,000,000

No build has yet passed 100,000 seeds. These ran at the lowest priority on a busy machine, and each range was stopped for newer code. All are plain seeds, with no gaps except in the second row.
That took only the seeds of 14,697 which draw one or two nodes, little memory or a restore.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 7c143c07 | 300,000,000 | 1,883 | 0 |
| Just before f58421e6 | 301,000,000 | 4,509 | 2, and one unfinished |
| 9627c447 | 302,000,000 | 5,632 | 0 |
| ac101329 | 303,000,000 | 8,266 | 2 |
| 803f67d0 | 304,000,000 | 18,242 | 0 |
| 53503a6a | 305,000,000 | 18,837 | 1 |
| b4c5cb00 | 306,000,000 | 6,017 | 1 |
| 417945e5 | 307,000,000 | 8,623 | 0 |
| 673be3c7 | 308,000,000 | 6,593 | 1 |
| 2fb343b6 | 309,000,000 | 6,017 | 2 |

| Seeds | Cause |
|---|---|
| 309003125 | Fixed: [a witness's answer from before a split was kept for ever](bugs/empty-witness-answer-kept-for-ever.md). |
| 308000452 | Fixed: [a voter that was moved beside a learner could not be vouched for](bugs/moved-voter-beside-a-learner-gets-no-advice.md). |
| 301010192 | Fixed: [a newcomer recorded a stray newcomer](bugs/newcomer-records-a-stray-newcomer.md). |
| 303003688, 303004646 | Fixed. The first fix for 301010192 had caused them. |
| 305009589 | The check's, mended: [a resumed arrival was taken for a new one](bugs/left-over-arrival-checked-as-new.md). |
| 306001746 | Two reruns waited for each other's leases of a day, which is the cost of [lending none that will expire](bugs/loan-of-a-lease-in-use.md). It passes without that rule. Only one user of a contest that is played out now has such leases, and the others have ones of five seconds. |
| 301012170 | The simulator's. A restore sent whole batches to 32 parts through a queue of 614 bytes, and ends at 241 s. Such a restore now has time for as long as it advances. |
| 301008821, unfinished | The simulator's. Workers that were run twice multiplied while a full cluster waited for room. Mishaps now end after 1,000 runs, and it passes at 56 s. |
| 309005333 | Fixed: [renewals of 30 ms leases crowded out the tasks](bugs/short-leases-crowd-out-tasks.md). |

## The campaign from seed 400,000,000

Of 66,718 seeds on d3cae1ed, these eight failed. Each passes there once its own fix, and nothing else, is added.

| Seed | Cause |
|---|---|
| 400014044, 400047006 | Fixed: [`close` left an acquire that had found no room](bugs/close-forgets-acquire-without-room.md). |
| 400023574, 400037436 | Fixed: [two gaps in the advice after two lost disks](bugs/advice-after-two-lost-disks.md). |
| 400038432 | Fixed: [a disk that had once been slow stayed in doubt](bugs/rare-slow-sync-keeps-primaries-away.md). |
| 400040556 | The simulator's. Both nodes of two swapped addresses, and one came back as a founder without an identity, which asked only at the address that was now its own. The manual requires `--join` when all addresses change, and the simulated operator now gives it in this case too. |
| 400054409 | The check's, mended: [an expired acquire and the next one were counted as one call](bugs/acquire-after-expiry-counted-once.md). |
| 400062075 | The check's, mended: [a drained node's removal was looked for in the next cluster's map](bugs/disk-watch-reads-the-next-clusters-map.md). |

## The campaign from seed 401,000,000

Of 60,219 seeds on 277d9835, these four failed.

| Seed | Cause |
|---|---|
| 401019285, 401022098 | **Open:** [a bystander refused a folder that had just been let in](bugs/bystander-refuses-a-folder-just-let-in.md). |
| 401034939 | **Open:** [a dead rerun's late request took back a released lease](bugs/dead-reruns-late-reacquire-keeps-permits.md). |
| 401018672 | The check's, mended: [a row of shortages left the search undecided](bugs/row-of-shortages-leaves-search-undecided.md). The history is linearizable. |

## The campaign from seed 402,000,000

All 43,439 seeds passed on ea6b5bec, and the run was then stopped. No build has passed 100,000, and the two open bugs above are still in this one.

## The campaigns from seed 730,000,000

Of 4,000 fresh seeds, four failed. One is [fixed](repairing-sets.md#a-wrong-guess). The others replay at 353282d7.

| Seed | Cause |
|---|---|
| 730000536 | It was slow, not stuck. The log was paced to about 40 KB a second, and a crowd's merges of 196 KB were refused, handed back and sent again while their copies were being logged. |
| 730002427 | The allreduce was not at fault. A worker repeated a checkpoint that it had given up, each time with a higher serial number. It then resumed, and its own late copy superseded it. |
| 730000563 | The checker was wrong. It ordered the calls of two namespaces' namesakes in one list. |

Of 2,800 more on later builds, three failed, none with a wrong answer.

| Seed, and where it replays | Cause |
|---|---|
| 810000506 at 542a2e27 | Two copies of a folder each reached one partner, and one partner was then rebooted. It is open, and has a story that is expected to fail. |
| 820000451 at 6fd5df41 | The new workload of bulk rounds could not fit its 9 MB through a log of about 35 KB a second in three minutes. It now gets time in proportion to its bytes. |
| 820000996 at 6fd5df41 | Tasks were still finishing, at 77 s a level, behind a queue of 584 bytes. Two in five staged writes were discarded. Why was not traced, and the seed's limit stands. |

## The campaign from seed 900,000,000

Of 194,143 fresh seeds on da6a2399, 74 failed, so no build has yet passed 100,000. No history held a wrong answer.

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| da6a2399 | 900,000,000 | 81,536 | 32 |
| da6a2399 | 901,000,000 | 55,879 | 24 |
| da6a2399 | 902,000,000 | 56,728 | 18 |
| da6a2399 with the rules for cordons and copies below | 903,000,000 | 24,534 | 7 |

A seed took 0.72 s of its thread's CPU in one long-lived JVM with twelve threads, a fixed heap of 12 GiB, huge pages and compact headers. Earlier runs had cost about 1.9 s.
The profile was flat, with 13% in the audit's snapshots and 5% in the collector, so the simulator was not changed.

| Seeds | Cause |
|---|---|
| 21, such as 900001149 and 900005555 | **Cordons.** A primary that must leave hands its group to a voter that stays. If all of those are cordoned, the heir hands it straight back, for 3,000 terms in three minutes. We read the last state of 16, and put five here by their symptom. |
| 23, such as 901000472 and 900011230 | **Two copies of a folder.** A restarted partner knows only the copy that lost, refuses the other, and needs its word. With two such partners a group has no primary, and `status` gives no useful advice. We read six, and the others also pass with the rules. |
| 900067158, 900071962, 901008235, 902014571 | **Open.** Copies of a folder too. One restarted partner knows a later run of the copy that lost, which the rule must not overlook. |
| 900034278, 900052747 | **Open.** The same with both partners, so the groups stop, and `status` only says that they are electing. `RefusedByBothPartnersTest` has the way out. |
| 901011377 | **Open.** A folder was started twice, and one copy was let in. The simulator then rolled back another node's disk. Partners that knew of the other copy went on to refuse the first, which left two doubtful folders in one group. |
| 900073377, 901010970, 901012582, 901038398, 901038533, 901052352, 902000213, 902034142 | The check's, mended. A checkpoint has a generated id, and ends `EXPIRED` if it outlasts the time for which records are kept. Results are not promised for ever, and a checkpoint may be repeated. The check now allows that only for a checkpoint that is old enough. Six of the last campaign's seven look the same. |
| 900024680, 901007651, 902031642 | [Mended](bugs/late-renewals-fill-a-slow-log.md): tasks crawl under leases of 30 or 200 ms, behind a log with a queue of 2 to 4.3 KB and syncs of 7 to 10 ms. There were 11,000 to 24,000 renewals beside 200 to 420 staged pieces. A late renewal is repeated on a new connection, and those are paced only after one has failed. |
| 900050737, 901016554, and probably 820000996 at 6fd5df41 | [Mended](bugs/slow-batch-is-given-up.md): the same leases, with a queue of 0.5 KB and syncs of 18 ms. Staging takes over 2 s, so a group asks the set about the batch. Only the worker's lease keeps it, and that has lapsed, so the set gives up a batch that a live node is still staging. In both seeds, that was so for every batch that a running set gave up. |
| 902054332 | The check's, mended. Entry 327 seemed to be relied on while on one disk. The second was a copy of a folder, made after the entry was logged. The audit now credits such a copy while a trusted replica there has the entry. |
| 900034165 | A group split while its third voter was paused, and both other disks were harmed. After `trust-disk`, the third was refilled with the parent alone. Salvage then had no copy of the child, not even an old one, and `status` had not named it. Two lost disks are outside the promises. |
| 900078093, 901019634, 902042285 | Fixed. We had suspected the check, wrongly. A sole voter's folder was damaged and later rolled back, and no current one was left. `status` only said to start the current one, and now also names salvage. |
| 900031280, 902054895 | Fixed: [two homes pulled one result from each other](bugs/two-homes-pull-from-each-other.md). |
| 900035038 | The simulator's, mended. It took a learner on an old copy for recovered, since no group listed it as a voter, and then harmed another disk. That made two wrong folders, for which `status` rightly advised salvage. |
| 901051102 | Fixed. A stray copy had a record of starting over at epoch 8,143, beside a history that ended at 13. Every peer refused it, but it outranked the true process and never stopped. Such a record is now ignored. We did not find which of its many faults had parted the two. |
| 902042654 | The simulator's, mended. An idle client slept while every address that it knew went away, which is outside the promises. Such a client now has a name that is kept current. |
| 903023105 | It does not replay. A task's exception crossed the network with its stack trace, so a run depended on who had called the simulator. That is mended. Two replays passed slowly, at 122 and 128 s. In the one that we read, about 90 runs of three named workers were alive at once, so the failure was probably the time limit. |

**The rule for cordons** is that a primary does not give way while a voter is due to be dropped. `MoveAmongCordonsTest` fails without it. Our earlier stories passed without it. One lacked a
node in service elsewhere, without which nobody gives way. And the cordons must come before the plan, since the last of a group's nodes cannot be cordoned.

**The rule for copies** is that a node with no trusted replica accepts a copy whose disk is proven,
and overlooks a run that it never saw serve, unless that run has a higher number. Such a run may have replaced a sleeping process, and served out of this node's sight.
Our first story for that exception did not catch its removal, because the directory elected a primary early, and so the node saw the copy serve. The story now stalls elections.
Beside the rule, `status` counts a recovering replica as lost while any peer refuses its folder, and so names the disks to trust.

We left the remaining shapes alone. A refused process could take a higher number, but that is just what a sleeper must not do. And if a trusted replica called itself lost whenever
a peer refused it, `status` would invite the operator to trust two old copies against the true folder.

## The campaigns from seed 910,000,000

These ran at the lowest priority on a crowded machine, and each range was stopped for newer code.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 9e0ece2b | 910,000,000 | 10,781 | 2 |
| An earlier form of 4f760300 | 911,000,000 | 1,770 | 0 |
| 79100808 | 912,000,000 | 3,079 | 0 |
| f86a83bf | 913,000,000 | 2,511 | 0 |
| d823a8b0 | 920,000,000 | 5,902 | 0 |
| b84357a6 | 921,000,000 | 4,952 | 1 |

| Seed | Cause |
|---|---|
| 910009068 | The simulator's, mended. As in 902042654, a client slept while all its addresses went away. |
| 910009956 | [Since fixed](bugs/rebooted-partner-never-catches-up.md). As in 900067158, a restarted partner knows a later run of the copy that lost. |
| 921001958 | **Open:** [twins starve one another](bugs/known-many-twins-starve-one-another.md). Calls did not finish in a healthy cluster, which had limited links and room for 8 KB of state. |

## The campaign from seed 1,100,000,000

It ran 37,982 seeds, 2,000 at a time, each range on the newest code from 4e5f8225 to ba90cef2. Fifteen failed.

| Seeds | Cause |
|---|---|
| 1100003504 and seven with its message | [A poll got `DELETED`](bugs/poll-gets-deleted.md). None has failed so since the fix. |
| 1100004956 | The simulator's: [its operator vouched for an old copy](bugs/simulated-operator-vouches-for-an-old-copy.md). |
| 1100006323, 1100008425, 1100026984 | The checker's: a resent take that ends with `DELETED` may have held an item. |
| 1100028742 | [A first write waited for ever](bugs/first-write-waits-for-ever-on-a-full-disk.md). |
| 1100031539, on c255862e1 | [A log that was behind paid for every segment](bugs/log-behind-pays-for-every-segment.md). |
| 1100037363, on ba90cef23 | [Moves waited for room that was there](bugs/moves-wait-for-room-that-is-there.md). |

## A second campaign on the fixes of 0.6.0

It ran 28,161 seeds from 1200000000, 2,000 at a time, each range on the newest code from 04da412d5 on. Fourteen failed.

| Seeds | Cause |
|---|---|
| 1200000359 | [Moves waited for room that was there](bugs/moves-wait-for-room-that-is-there.md). Fixed. |
| 1200001163, 1200001578, 1200002050, 1200003941 | [Java dropped a release](bugs/expired-release-is-dropped.md). Fixed. The last was not traced by itself, but has the same signs, with a `confirm`. |
| 1200009863, 1200017125 | A backup's pause let leases lapse. Fixed. |
| 1200022646 | [Calls that were handed back repeated the node's own work](bugs/handed-back-calls-repeat-the-nodes-own-work.md). Fixed. |
| 1200000509, 1200014478, 1200021637, 1200022837 | Faults of the checkers, which were mended. |
| 1200015906 | [Small calls narrowed a window that was already tiny](bugs/bulk-rounds-outlast-the-simulator.md). |
| 1200026416, at 90d05d850 | A task's worker lost its lease, though no fault had reached it. [It had been told to stop renewing](bugs/next-task-lapses-after-a-wave.md). |

## Seeds that once failed

`SeedsTest` keeps 30 seeds that once found a bug. With seven of those bugs put back at once, all 30 passed, both with leases and without. So they are ordinary seeds by now, as that test's comment expects,
and what matters is whether each bug has a test of its own.

| Seeds | With the bug put back, this fails |
|---|---|
| 294, 169 | `aFollowerThatLoggedASplitMakesTheChildEvenIfASnapshotOvertakesIt` |
| 68, 74, 90, 132, 221 | `aFollowerThatMissedASplitDoesNotCountAsASecondLostDisk` |
| 112466 | `aLoneVoterNeverLeadsOneTermTwice`, and `SoleVoterTest` |
| 118845 | Neither of its two tests did, since their newcomers recover as learners. `aNewcomerIsNotLostWhenItIsPromotedBesideADeadVoter` is new. |
| 120470 | `aStalledPrimaryHandsOverEvenIfBothFollowersAreSlow` |
| 1004793 | `aLeaderDoesNotStandAgainstItsSuccessorWhoseDiskIsSlow` |
| 1067464 | `theOnlyNodeIsTriedAgainBesideAHandshakeThatHangs` |
| 2022724, 2026571, 2041932 | `aLateCopyOfAnEarlierPauseStopsNothing` |
| 80020163 | `aRelayIsCrowdedWheneverACallIsInLine` |
| 80053373 | It had no test. `nodesWhoseClocksWentBackRoundARestartTakeUpTheTimeInTheirLog` is new. Its first form passed with the bug, because packets from before the power cut told the time. |
| 720000596 | `aClaimThatHaltsTheSetHalfwayLeavesNothingThatASnapshotLacks` |

The bugs of 120, of 22056 and its five fellows, and of 51391 and 52590 were not put back. Seeds 1408, 14069 and 127577 showed faults of the simulator itself.
