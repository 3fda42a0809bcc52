# An upgrade ran deployed calls again, after a pipeline and a deploy under load

**Found by** the independent test of upgrades. [Learning an old log's numbers](upgrade-after-old-restart-loses-tasks.md) had caused it, and no release had it.

**How it showed.** Three healthy nodes of 0.3.0 served one Redis pipeline. A type was later deployed again while workers waited on it with limits.
After the upgrade, objects with 165 and 241 confirmed calls counted 168 and 251.

**Cause.** The replay took it that only a delete removes a call while it is being tried. But after a deploy every waiter is tried again, and its limit can still
withdraw it. The outcome then named a call that had gone, and the replay took the next one for it. It went on translating exact numbers by that false difference.

**Fix.** Nothing is learned from the first outcome of new code, if the object has lost a waiter since its last outcome.

**Cost.** `salvage` withholds its all-clear for such a group, mostly needlessly. If that very outcome is the first to show a true difference, it is not followed.

**Test.** `OldNumbersTest.aWaitThatReachesItsLimitWhileNewCodeTriesItShowsNoSlip`.
