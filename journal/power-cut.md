# A power cut after which one node stays down

## The problem

After a reboot a replica hears from every other voter before it counts. So when all nodes lose power and one stays down, every group on that node waits for `trust-disk`:
33 of 96 counters on nine nodes. Five replicas alone do not help, since all four that return are in doubt.

## The rule

With five voters, a recovering replica may do without one of them. The obvious form of that is unsafe, and it takes four parts:

1. **Hear all but one** (`Recovery.canSpareTheSilent`). Every membership that it knows of has five seats, exactly one voter is silent, and a majority without the replica itself has answered.
   A lost or copied folder's answer does not count. If the replica's own folder is lost or copied, only marked or trusted answers do. It still takes the highest term and copies the most advanced log.
2. **Pass on the watermarks** (`RaftState.sharesWatermarks`). In a group of more than three seats, every vote carries the sender's watermarks of the members. So does every acknowledgement,
   from a follower's first one in a term and from each inquiry that it answers, until the primary has returned its `Briefing`.
3. **Void the earlier word** (`Replica.onPeerReplaced`). When a watermark dismisses a process, its vote, its acknowledged index and its confirmed reads stop counting.
4. **A mark or a ticket needs a majority's answers** (`Recovery.wouldHaveHeardOfACopy`), where one trusted voter's was enough.

All four apply only at version 7 and above three seats, so a cluster of three sends what it sent before.

## The argument

B recovers as B', A is silent, and C, D and E have answered. At most one folder is wrong. A node answers only a process that it has durably recorded, and from then on it hears no earlier one.

**Every quorum that uses old B's word has one of C, D and E in it.** Call that one X. X gave its word either before it answered B', or after.

- *Before.* Then X's answer shows the entry or the term. B' copies at least that log, and casts no vote in that term. A read that X confirmed began before B' counted.
- *After.* Then X's word arrives behind the watermark of B'. Old B's history does not cover that, so `PeerVerifier.learn` dismisses it for good, and part 3 takes its word out of the count before X's goes in.
  An acknowledgement goes without watermarks only if this primary has confirmed, in this term, a briefing from after X's latest answer.

**X does share its watermarks.** B' counts only answers whose committed membership has five seats and B among its voters, and such an answer is sent only once that is on X's disk.

**Changes of membership.** B' may not know of one change that A has begun. It has four to six voters, and each of its quorums still has an X, who shares watermarks while it has more than three seats.
A second change needs a primary that has committed an entry of its own term, and so has been briefed. Every entry of a membership carries its sender's watermarks, so whoever can lead the later group knows of B'.

**`learn` does not overlook the watermark.** It ignores one whose epoch is numbered below the epoch in which the accepted process was trusted. That was sound while a copy had to meet every voter.
Without part 4, an original that was left behind could restart twice beside A alone, be trusted by its mark with a higher number than its copy's, and never be dismissed. The plan for this work did not foresee that.
With part 4, an epoch is trusted only after two other voters have recorded it, and one of those is an X. If X recorded it first, B' has to cover it or start over above it, and so has the higher number. If X recorded B' first, it refuses the original.

## What is given up

- Two old snapshots that nothing gives away, beside a third node that is out of reach, can lose a call that only those three had. Before, the group waited. The manual lists this among the impossible cases.
- A restarted process of five counts once two partners have answered. It could not serve with fewer anyway.
- The simulator's second harmed disk of five is now an emptied one, or one that its peers know to be old.

## Where a reader should look hardest

- `PeerVerifier.binding` lets a node that is itself recovering overlook a run that it never saw serve, if the claimant is established. The argument relies on its rule that a higher number always binds.
- `trust-disk` is exempt from part 4, as the operator's word always was.
- A group in the middle of a swap has six voters. A mark then needs three answers, so a restart beside three dead voters of the six waits, where it did not before.

## Evidence

| Removed | Tests that then fail |
|---|---|
| The watermarks on votes and acknowledgements | Both stories of `StaleWordTest`. In the simulator, `SilentVoterStoriesTest` loses a confirmed call, and gets two primaries in one term. |
| Part 3 | Both stories of `StaleWordTest`, and the simulator's story of the acknowledgement. Its story of the vote was not yet complete when this was tried. |
| Part 4, for marks | `aFolderLeftBehindIsNotLetInByTheOneVoterThatNeverMetItsCopy` |

No test covers part 4 for tickets, or the wait for the disk before an answer.
The first story of the vote passed without the watermarks, because the old primary simply went on with B', and nobody stood in A's term. B' now does.

The simulator ran 1,126 seeds that draw the count of replicas, and none failed. Of those, 248 were plain ones from 3210000001 on. The other 878, from 3220000001 on, favoured power cuts, long deaths,
old and copied folders, and deposed primaries. Twenty of them ended with `StaleWords`. Nine of those twenty were run again without the watermarks: seven failed, one passed, and one no longer reached that ending.
How often the random faults alone made a replica spare a voter was not counted.

Nine real nodes lost power and eight came back. All 96 counters answered with no operator after 51 s, which includes starting eight JVMs on three busy cores.

## An independent reading

**Verdict: land it after these fixes.** With one wrong folder, the reader found no history that breaks it. With two, there were two, and the manual promised that both were harmless.
The fixes are in the commit "Let no second wrong folder of five vouch for the first". They are the reader's own, so they have had no second reading, and the seeds above ran before them.

### Found

The stories are in `TwoWrongOfFiveStoriesTest`. Four of its eight failed before the fixes, and all pass now.

1. **A voter was spared without being waited for at all.** A, B and C confirm a call while D and E lag. The three lose power, and B and C come back on snapshots. All five are in reach.
   If A's links took 20 ms longer, B and C recovered by each other, D and E, and a counter went from 4 back to 3. The story passes without the rule of sparing.
   Nor did A's refusal stop them, since A was itself recovering. Now a replica spares a voter only under `mayRecoverUnaided`: it has listened for 1.5 s since its start, and nobody refuses it.
   A node that takes longer than that to answer is out of reach, and the manual says so.
2. **A witness in doubt counted towards a mark or a ticket.** B's copy counts without A. C goes back to a snapshot from before it met the copy. B's original then counted, by the answers of A and C,
   although it lacked a confirmed call, and D and E knew both folders to be old. That breaks the premise that `learn` rests on. The stories stop there, and show no wrong answer.
   Now it takes two answers that are marked or trusted, or three that are not lost. The price is that two nodes which stop together with tickets, beside two dead ones, wait for `trust-disk`.

As first written, part 4 added nothing for tickets at five voters, because `hasIntactQuorum` already asked for two answers. Four stories now cover tickets: two that must wait, and two that must serve.

### Read, and found sound with one wrong folder

- **Stale words.** Watermarks share a packet with their vote or acknowledgement, and pass the same `admits`, so they cannot be lost or overtaken alone. A lost briefing only prolongs the sharing.
  A read's round is voided with the index, and the shortcut through a follower never applies above three seats. With the watermarks taken out, both stories of `StaleWords` still fail after the fixes.
- **Changes of membership.** A voter that still sees three seats cannot lag together with B, since the fourth voter needed one of them. A witness that has stopped sharing has a committed log that no stale candidate can match.
  In a swap, all four others must answer. Entries and snapshots that carry a membership carry its watermarks.
- **Splits.** A folder is proven for a child only once the parent has applied all that it had at its recovery. A witness that has yet to apply the split knows no membership, and does not count.
- **Two rollbacks, one after the other.** The second learns of the first from the answers that it needs.
- **Three replicas, and version 6.** Every new rule needs both `isRaised` and more than three seats. A swap of three has three. `waitingFor` gives what it gave. A node is raised before it reads a raised peer's packet.

### The changed tests

- `FiveReplicasStoriesTest`, `MessageCodecTest`, `OldMessagesTest` and `FakeGroup` are as strict as before. The assertion on the warning has moved to a story of its own.
- **`DiskLosses` is weaker, and by more than the rule requires.** Two snapshots that nothing gives away had to go. But a second disk of five also no longer gets flipped bits outside `harmTwo`, a repeated `init`,
  or a folder that is moved, copied or left behind, even where the first disk was emptied. The second find is of that kind. The stories above cover it, but the draws should come back wherever one of the two is empty or known to be old.
- `StaleWords` takes seven in ten of the old-folder endings at five replicas. It should be drawn beside the others.

Both have since been changed. A second disk of five now meets every kind of harm again, unless both could have gone back unnoticed, and `StaleWords` takes four endings in ten.
With those draws and the reader's fixes, 1,300 fresh seeds that draw five replicas passed, from 3230000001 on. Half of them favoured power cuts, long deaths and wrong folders.
They recovered from two harmed disks of five 215 times, and ended with `StaleWords` 21 times.

## A second reading

**Verdict: land it after one more fix,** which is in the commit "Let no two folders of five that were left behind count by each other". With one wrong folder, this reader too found no history that breaks the rule.
The first reader's wait for refusals is sound. A long replay cannot use it up, since the node's clock stands still until its first turn.

### Found

**Two marks vouched for each other.** The first reading let a witness that is only marked count as much as a trusted one.

1. A is cut off. B and C are stopped, and moved by cloning their whole disks. To D and E that is a power cut, so the clones count without A, and confirm a call.
2. The originals are started again, with their marks. Neither has met the other's clone, and A has met none.
3. Each counts by A's answer and the other's. The three elect a second primary in a term that the clones have used.

That happened even with all five in reach, when the clones, D and E were 400 ms further away, because a mark does not wait for refusals. Without the rule of sparing, the clones wait for A, who then refuses the originals.
A mark or a ticket now takes two *trusted* answers, or three that are not lost. `twoFoldersLeftBehindTogetherDoNotLetEachOtherIn` failed in both its forms before.

Making such a pair listen for 1.5 s was the other option. It would have left the split brain wherever the cut lasts.

The price is that two processes which restart together beside two dead nodes wait for `trust-disk`, as two tickets already did. Four of the five are down at once there. A story shows that `status` gives that advice, and that it works.

If the originals never stop, nothing can tell the clones from a power cut. The manual now lists that among the impossible cases.

**The promise for two wrong folders was too wide.** A donor that falls silent for 2 s is forgotten, and can then be spared. So the third node must stay up until the two count, and the manual now says so. This was found by reading, and has no story.

### Where five replicas now wait, and did not before

- Two nodes stop together, by a crash or with tickets, beside two dead ones.
- A process restarts, and only one trusted partner and one other are in reach. In a swap, it takes one answer more.

Nothing changes at three replicas or at version 6. A move of three is always a swap, so such a group never has a fourth seat.

### What ran

With the fix, over 200 fresh seeds that draw five replicas passed, from 3240000001 on. Half of them favoured power cuts and wrong folders.

Six stories of outages ran on real nodes. Before the fix, four clusters at a time shared three cores, at a load average of up to 576, and three stories ran out of time with no wrong answer:
the power cut, the dead zone and the rolling upgrade. Their logs were not kept. With the fix, one cluster at a time, all six passed. The power cut took 43 s, of which about 27 s went on starting eight JVMs.

### The simulator's harm to disks

It is as strict as before, but for one thing: once a disk of five has been rolled back or has had bits flipped, no second one is.
That gives up a little more than it must, since a copied folder and most flipped bits give themselves away. `harmTwo` still draws such pairs. `OldFolders` keeps all its earlier endings.

Its moves and copies are never clones of whole disks, so no seed could have found the history above. Only the stories guard it.

## A third reading, by enumeration

**Verdict: keep the rule, with one more fix** and narrower words in the manual. The second reading's fix is sound. With one wrong folder, nothing was found. The new fix is this reader's own, and only makes replicas wait for longer.

### What was enumerated

**A model of the rule,** written from `Recovery` and searched breadth first. Each of two nodes forks into a snapshot, a copy of its files or an empty folder. Its original stops with a ticket, or goes on running, and may then restart, reboot or vanish.
Any process may go unheard at any step. One call is acknowledged step by step, and the search looks for three trusted processes that elect a primary without it. A pair has up to 19 million states.

| Wrong folders | Any node may be silent | The three right nodes answer |
|---|---|---|
| One, of any kind | Safe | Safe |
| Two, of which one is empty | Safe | Safe |
| Two copies of files, or two nodes that both stopped with tickets | Safe | Safe |
| A snapshot and a copy of files | Safe, unless the copy counted by a ticket and its original starts | Safe |
| Two snapshots or clones otherwise | **Unsafe** | Safe |

The model loses a call with one wrong folder if votes and acknowledgements carry no watermarks, or if one answer is enough for a mark. So it can fail.
It leaves much out: changes of membership, splits, the numbers of epochs, refusals for writes within an epoch, and a recovery whose answers arrive at different times. Those rest on the arguments above.
Restarts and reboots of the right nodes, and folders that start over, made it too large. They were searched only for one snapshot.

**The real nodes, in the simulator.** Three of five confirm a call. Each of the five then stays up, restarts, reboots, dies, moves, or comes back empty, on a snapshot or on an old copy.
That makes 2,940 cases with at most two wrong folders and two dead nodes. Six gave a wrong answer, and all six were two snapshots beside a dead third node. With one wrong folder and no dead or moved node, every case served.

### Found

1. **A refused snapshot still vouched for another.** At three replicas, two wrong folders are harmless if one is known to be old. At five, A refused B and then died, B answered C as any rebooted folder does, and C spared A.
   A counter went from 4 back to 2. Neither enumeration could see it. It came from writing down what "known to be old" means for five.
   A witness in doubt now answers as a copy would, until it could spare a voter itself: it has listened for 1.5 s, and nobody refuses it. A later refusal takes its answer back.
   Three stories in `OldPairsOfFiveStoriesTest` gave the wrong count without that. The price is that a replica may wait 1.5 s from its witnesses' start, and not only from its own.
2. **The manual's impossible cases were too few.** These histories lose a call in the simulator, and each looks exactly like one that the manual promises to serve, so the words have changed.

   | History | What it looks like |
   |---|---|
   | A copy counts by its ticket beside two dead nodes. Its original then starts beside a snapshot and those two. | A power cut after which one node stays down |
   | Of two cloned nodes, only one keeps running. The other's original restarts beside it and the third. | One restart beside two dead nodes |
   | Two disks go back in a power cut, as ones that report a sync without doing it would, and the third node boots 3 s late. | A power cut after which one node stays down |

3. **`trust-disk` is needed more often than the manual said:** for a reboot or a move beside two dead nodes, and for a move together with a reboot or a second move beside one.

With the fix, all 2,940 cases ended as before. Over 500 fresh seeds that draw five replicas passed before it, from 3260000000 on, and over 600 with it, from 3260100000 on.

**The power cut on nine real nodes has not been seen to pass with the fix.** On two busy cores it failed once: no counter answered in 61 s, and `status` took several running nodes for dead. Its logs were not kept, so starvation is only a guess.
A second run, to get logs, spent three minutes before the cut and was stopped just after it. By then seven of the eight nodes had said that most groups were in reach again, about 2 s after they began to listen.

### What five replicas give up

- Machines seldom boot within 1.5 s of each other, so a voter is spared after most power cuts, and not only when one stays down. Waiting half a minute would shrink that window, and delay only the cuts after which a node does stay down. It was not tried.
- If one of three zones is dead, three replicas serve through a restart of all processes in a second zone. Five may have two replicas in each of those zones, and then wait for `trust-disk`.

The last fix was then read by someone who had not written it. It only ever lowers a witness's standing, and only above three seats. With it, on twelve cores, nine real nodes lost power and eight came back:
all 96 counters answered after 5 s.
