# A resumed wait lapses at its old limit

**This bug is open.** No fix has been tried, for lack of time.

**Found by** the simulator, with seeds 110014327, 111023559 and 130009785. We first blamed the checker: 25a4b7f7 made it accept these
histories, and f50de1b7 added a sentence to the manual that allowed them. A review judged that a weaker promise, so the sentence is gone.

**How it shows.** A `take` with a wait limit of 4 s misses its deadline after 1 s, and is resumed with no limit. A second taker comes a
second later. Once the old limit has passed, two items are put, and the second taker gets the first. Others can also see the gap in which
the wait is withdrawn: a resumed arrival does not count at its barrier then. The manual promises that a given-up wait still counts and
is resumed under the new call's limit (`docs/calls.md`), and that takers are served in arrival order (`docs/objects.md`).

**Cause.** `ObjectHost.addWaiter` sets a wait's limit from its first copy, and no later copy can extend it. The group withdraws the wait
at that limit, and the client hides the `WAIT_LIMIT` by making the call afresh (`RequestTracker.waitAgain`). That was the fix for
[a resumed wait that kept its old limit](resumed-wait-keeps-old-limit.md). The Python client has
[the same rule](resumed-wait-ignores-limit.md), but the story was run only with the Java one.

**The checker's allowance stands for this bug, and must go with it.** If an object's history is not linearizable, `History` lets one
resumed wait that outlasted its first limit count as a withdrawn wait followed by a new one. So passing seeds do not show that this
promise is kept. The fix must delete `History.outlastedFirstLimit`, `firstWaits` and the second search in `checkObject`, with the
`resumed` set in `SimulatedClient`. The two histories in `HistoryTest` that use the allowance must then simply be refused.

**How it could be fixed.** Let a copy replace the limit of the wait that it joins, so that the waiter stays where it is.

- Both clients would send such a copy as soon as they resume a wait, and the group would move the waiter's alarm.
- That copy must go through the log, behind a new predicate in `LogRules`, since old entries must apply as they did.
- A late copy of an earlier request must not bring its limit back. Copies could carry the number of the resumption, which snapshots
  would have to keep. Or a copy could only extend a limit, since a copy with a limit of 0 already ends a wait early.
- The old limit can still pass before the copy arrives, as when the client is cut off. Making the call afresh would then leave the
  same gap, so this case needs a rule of its own before the allowance can go.

**Tests.** `ResumedWaitStoriesTest.aTakeResumedWithNoLimitKeepsItsPlacePastItsOldLimit` is expected to fail, and does so at its last
assertion, on who got which item. `aResumedTakeKeepsItsPlace` is the same story without the old limit, and passes.
