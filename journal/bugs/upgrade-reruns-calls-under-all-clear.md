# Confirmed deployed calls stayed queued after an upgrade, under salvage's all-clear

**Found by** the independent test of upgrades. [Learning an old log's numbers](upgrade-after-old-restart-loses-tasks.md) had left it.

**How it showed.** 0.3.0 served a pipeline and was restarted. A worker then made four takes and four puts on a deployed buffer. After a `salvage` with its all-clear,
the worker's rerun made one of each again. After an upgrade, a new put was never answered.

**Cause.** One outcome came before the difference in numbers was known, and was dropped. The object's next outcome was applied, with a state that included it, and counted as proof that
all was well. The calls that the dropped one had ended were still queued.

**Fix.** The replay keeps those endings, and applies them with the next outcome if they then fit. `salvage` withholds its all-clear whenever an outcome has passed over another.

**Cost.** The endings stay in memory until the object's next outcome, or until it has no calls.

**Test.** `OldNumbersTest.theCallsOfAnOutcomeThatCameBeforeTheSlipWasKnownEndWithTheNext`.
