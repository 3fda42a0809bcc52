# An upgrade lost the tasks' writes that 0.3.0 had made since a restart

**Found by** the independent test of upgrades.

**How it showed.** Three healthy nodes of 0.3.0 served one Redis pipeline that read 16 hashes, and were restarted. Tasks then added 480 to
counters, which summed to 160 after the upgrade. `salvage` lost the same, and 80 of 120 deployed calls, under its all-clear.

**Cause.** At its restart, 0.3.0 replayed the pipeline's holds and refused some that it had granted. Their locks' timers then took no numbers,
and it counted on from there. This release's replay grants them, as the log shows that they ran, so its numbers were higher. Entries name
pieces and deployed calls by number, so every later `apply-staged` and outcome was skipped.

**Fix.** No entry says where a restart was, so the replay no longer has to count as 0.3.0 did. From the first old hold that it applies,
`OldNumbers` learns the difference from each entry that can mean only one thing, and translates by it.

| Entry | What it proves |
|---|---|
| `apply-staged` | A ticket from after the hold went to a piece of that name. If only one has been staged since, it is meant, and takes that ticket. A late copy is never the only one. |
| A deployed outcome | Its highest number is an untried call's, and every call up to there that cannot wait has ended. If just one difference explains that, it holds, unless the object was deleted with calls in it, or [lost a waiter around a deploy](upgrade-after-redeploy-reruns-calls.md). |
| `$lapse` | Its waiters are taken to be still there if no wait in the object has ended for 2 s. If just one difference explains that, it holds. An entry that took longer to commit could mislead this. |

A difference applies from the last hold before the number that showed it, so a call that has waited since earlier keeps its number.

`salvage` withholds its all-clear for a group with an unexplained ticket, an outcome that never fitted, a piece in doubt that nothing named,
or a lapse in doubt that does not name exactly the object's waiters. Some of these warnings are needless.

**What failed.** With concurrent calls between the pipeline and the restart, a first version's `salvage` kept 1,056 of 1,152 deployed calls.
The restart had itself skipped those calls' outcomes, and run them again from an earlier revision, so every later outcome looked stale. An
outcome whose revision follows a dropped one's now counts as the next.

**What else was considered.** Correcting `nextNumber` itself would make digests agree, but lowering it can give a live timer's number out
twice. Taking any unknown ticket, also with no hold before it, would bring back writes that 0.3.0's own audit had dropped.

**Cost.** Until the first entry of this release, a replica keeps 8 bytes for each replayed hold, and a map entry for each piece or awaited object
after one. This was not measured.

**What is left.**

- The first entry to show a difference may be a lapse that fits several waiters. Then the dead client's `take` can stay, and swallow an item.
- A first outcome may fit several calls that can all wait, and such a second run may have taken in a new call. That object's later
  outcomes are then dropped, so an upgrade runs their calls again, and `salvage` lacks them and says so.
- A method that waits without `@Blocking` can be mistaken for its neighbour.
- What was learned is in no snapshot, and entries of this release need the very number. So a batch that was decided but not applied
  when 0.3.0 stopped can still be skipped. So can the old entries behind a snapshot that this release took and then loaded.
- Replicas whose snapshots lie on different sides of the hold can number their timers differently. The audit then outvotes one.
- Pipelined writes that such a restart had lost come back, under the later calls.

**Tests.** `OldNumbersTest`, whose `soDoesOneThatIsTheFirstToShowIt` is expected to fail, and those on tickets in `OldPipelinesTest`.
