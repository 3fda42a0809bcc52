# A repeated deployed wait threw its own release away

**Found by** the independent test of the newest fixes to waits. No release has it.

**How it showed.** A deployed `atLeast(10)`, which changes nothing, missed a deadline and was called again. A `draw(10)` lined up behind it, and 10 was paid.
The group released both, but the watcher's client made its call afresh, after the draw, and waited for ever.

**Cause.** A resumed wait's answer may be from before the resumption, so both clients discarded any that had changed nothing. They could not tell an old answer from a new one.

**Fix.** A client that resumes a deployed wait always sends a copy with [`EXTEND`](resumed-wait-lapses-at-old-limit.md). That goes through the log, and the
node replies `PARKED` if it joined the wait. Any answer after that is newer than the resumption, and stands, whichever node it comes through. Without
that reply the call is still made afresh, as if it had reached its object a little later.

**What else was considered.** Keeping every answer that arrives after the resumption would bring back answers from before the client's own confirmed writes.
Withdrawing the old wait, as for built-in watches, would cost a wait that does change its object its place.

**Cost.** Each resumption of a deployed wait sends its arguments again, and takes a log entry.

**Tests.** `DeployedWaitStoriesTest.aRepeatedWatchSeesAConditionThatTheNextWaiterEnds`, and the two traces with `PARKED`.
