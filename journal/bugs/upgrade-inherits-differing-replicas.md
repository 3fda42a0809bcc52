# After an upgrade in steps, replicas differed, and the audit dropped tasks' writes

**Found by** the independent test of the operator's tools, as digests that differed after 0.2.0, 0.3.0 and this release had run in turn.

**Who made them differ.** The folders were copied after each release, and each replica was replayed alone and listed item by item.

| Folders | Replayed by | Groups whose replicas differ |
|---|---|---|
| 0.2.0 | this release | 0 of 13 |
| 0.2.0 | 0.3.0 | 8 of 13 |
| 0.2.0, then 0.3.0 | 0.3.0, and this release | the same 8 of 13, with the same objects under both |
| 0.1.0 | this release | 0 of 21 |
| 0.1.0, then 0.2.0 | this release | 1 of 21 |
| 0.1.0, 0.2.0, then 0.3.0 | 0.3.0, and this release | that same one |

So the earlier releases did. Each replayed some older entries wrongly, and a replica's snapshot decided how many it replayed. Under 0.3.0
these were 0.2.0's calls to sets of tasks, and methods that 0.2.0 had refused. Under 0.2.0 it was a call to an allreduce, which 0.1.0 had
refused. Records, sets, `charged` and `nextNumber` differed. A direct upgrade to this release showed no difference.

**How it lost data.** Entries name a task's staged writes and a deployed type's calls by the primary's `nextNumber`. A replica that counts
otherwise skips them, and two such replicas outvote the primary. On three real nodes, a set of tasks added to 36 counters under 0.3.0, and
another to 36 more under this release. All read right until the audit. Then 3 of the first and 7 of the second read 0.

**Fix, for this release's writes.** On a folder that 0.2.0 or 0.3.0 ran on, a new primary first logs `align-numbers`, which raises
`nextNumber` to 2^48 plus 2^16 for each millisecond of the group's clock. From then on, every entry of calls does the same once its timers
have rung. The first step goes through the log because a refilled replica's folder does not say that it was upgraded.

**What failed.** The first version raised the number only once, and real nodes still lost 3 of the second 36. A piece that a replica has
skipped stays there, and its timer takes a number when it rings.

**Cost.** Such a cluster logs one more call for each new primary, and its tickets and waiters' numbers take up to eight bytes.

**Fix, for the writes that 0.3.0 confirmed.** Those are on its primary alone, but a replica that skipped one shows it: it still has the piece, or
it replays an `apply-staged` with the wrong ticket. So each replica counts both as it applies the first `align-numbers`, and sends the count
with its digests until all voters have once agreed. No replica yields to a state with a higher count than some voter's, majority or not. A
primary in such a state hands over, and the others then yield to the new one in turn. On three real nodes, tasks had added 1,200 to counters
under 0.3.0. After the audit they summed to 860 without this fix, and to 1,200 with it.

**What else was considered.** Making a piece whose ticket is newer than any used would mend the replay itself. But it misses what a snapshot
covers, and it would bring back writes that 0.3.0's own audit had dropped long before, which their users may have made again.

Letting the last primary of 0.3.0 win is not sound. No entry names it. The saved votes usually do, but a node that is stopped hands over
first, so the last term's primary may never have answered anybody, and only the last vote is kept. Nor is its disk its memory: a restart
after a restore, or after a pipeline, could change a primary's state and leave its followers' right.

**What is left.** Other differences leave no such trace once snapshots cover them. Take disks on which A has one state and B and C another,
with B elected last. In one history A answered and handed over as it was stopped. In another B answered throughout, and A went wrong as a
follower. Reads are not logged, so nothing that is kept tells them apart, and any choice is wrong in one. The majority's stands.
If two primaries of 0.3.0 each made writes that the other skipped, no replica has them all.

Until the audit, a primary that skipped writes answers without them. The count is not saved, so it is lost if a node takes a snapshot and
restarts before the audit, and the majority then stands. `salvage` does not use it.

**Tests.** `StagingTest.alignedReplicasGiveTheSameTicketThoughOneHasALeftoverPieceWhoseTimerRings`, `AuditTallyTest` and
`InheritedDifferenceTest`, whose `soDoesAnyOtherChangeThatOnlyThePrimaryMade` is expected to fail.
