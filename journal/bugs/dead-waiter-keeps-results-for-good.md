# A dead waiter kept its results for good

**Found by** the independent check of recorded requests against the promises, in `history/dead-waiter-keeps-results-for-good`.

**How it showed.** A killed client that had a wait parked still held 80 MiB three minutes later.

**Cause.** A group forgot a client only when it had no wait, and freed nothing otherwise.

**Fix.** A waiter that has been idle for two minutes loses every record but those of its waits, and the horizon rises to refuse their copies. Its review is scheduled by its idleness, or freeing would take four minutes. Old logs keep their rule, by `LogRules.freesResultsBesideWaits`.

**Tests.** `FreedResultsTest.aWaiterThatHasFallenSilentKeepsOnlyItsWait`.
