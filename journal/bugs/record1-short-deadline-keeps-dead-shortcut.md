# Java: a deadline under 200 ms hid a dead shortcut

**Found by** the second independent check of a record.

**How it showed.** With a deadline of 150 ms, one call in eight failed for 78 s after a node was frozen.

**Cause.** A shortcut was closed only for a call that had been on it for 200 ms, and every call left sooner.

**Fix.** A shortcut that owes an answer for 200 ms is closed, whether or not a caller still waits.

**Cost.** None.

**Tests.** `ShortcutStoriesTest.aSilentShortcutIsLeftThoughEveryCallOnItMeetsItsDeadlineFirst`.
