# A copy of a deployed wait was put off by a doubt, even by its own

**Found by** the independent test of the newest fixes to waits, twice. No release has it.

**How it showed.** A resumed `draw` lost its node. Its client reconnected at once, but a `pay` took over four seconds and served the waiter behind it.
And while a frozen watcher was in doubt, the draws of Redis clients that had closed stayed in the object, and took what was paid next.

**Cause.** [While a deployed wait is in doubt](killed-client-keeps-deployed-wait.md), every call to its object is kept out of the log, except one with `WITHDRAW`.
A copy with [`EXTEND`](resumed-wait-lapses-at-old-limit.md) joins its wait only through the log, so it could not end the doubt about itself. And a
deployed wait is taken back by a copy with a limit of 0, which goes through the log too.

**Fix.** A copy of a call that is already waiting serves nobody, so it is never put off.

**Cost.** While a group has a wait in doubt, a call that could serve a waiter costs one more look-up.

**Tests.** `DeployedWaitStoriesTest.aResumedWaitKeepsItsPlaceThroughAFailover` and `aCopyEndsItsWaitWhileAnotherIsInDoubt`.
