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

**What is left.** Writes that 0.3.0 confirmed while its replicas differed are on its primary alone, and the audit can outvote that one.
The replica is kept in an `outvoted-*` file, and `status` says that confirmed calls may be missing. The backup that 0.3.0 took before the
upgrade restored all 36 counters. Until the audit, a call to an object that differs could also part the numbers for the rest of its
millisecond. That was not seen.

Two remedies were considered and not built. Applying a piece whatever its ticket would make a late copy's writes twice. Letting the
primary win is right only if it is the one that answered under 0.3.0, which no entry records, and after a change of primary under 0.3.0
no replica has all the writes.

**Tests.** `StagingTest.alignedReplicasGiveTheSameTicketThoughOneHasALeftoverPieceWhoseTimerRings` and `InheritedDifferenceTest`,
whose `soDoesOneThatWasMadeBeforeTheNumbersWereAligned` is expected to fail.
