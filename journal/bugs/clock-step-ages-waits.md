# A step of one wall clock was added to waits' ages

**Found by** the independent test of the commands.

**How it showed.** After one node's clock had been a day ahead for 3 s, a fresh wait was a day old, and so was its round.

**Cause.** Ages and rounds were measured in the cluster's time, which follows any wall clock forward.

**Fix.** They leave out any jump of that time that is over 30 s more than the group's own clock has moved. The group's clock alone
would hide failovers from rounds' times, which is when they matter. A quiet group with waiters logs an empty entry every 15 s, and at
once after a jump.

**Cost.** A step of under 30 s still counts, and an outage of over 30 s did not, until [the log told the two apart](../true-round-times.md).

**Test.** `GroupNamespacesTest.aWaitAgesThroughAFailoverButNotByAStepOfAClock`.

**Case.** `user/clock-step-ages-waits`.
