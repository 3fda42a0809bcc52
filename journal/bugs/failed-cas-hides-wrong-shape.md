# A task's failed compare-and-set hid a wrong shape, or aborted a valid task

**Found by** the independent test of the core, as `failed-cas-hides-wrong-shape`.

**How it showed.** A key held 1. After `compare-and-set(k, null, 0)`, a merge of 0.5 was refused only once the task's earlier writes had been made. And `put-if-absent(k, "none")` with a merge of 1, which is valid, aborted the set.

**Cause.** The home took a key for absent after any `compare-and-set`.

**Fix.** It keeps everything that the key may hold (`PossibleShapes`): what the map has now, nothing, or a shape that the batch gave it. A merge that fits neither of the last two is
compared with the map if the first is possible, and refused otherwise. A merge whose fit depends on a condition's outcome can still be refused late, and the manual's exception is now worded so.

**Tests.** `ShapeStoriesTest.aCompareAndSetThatFailsHidesNoWrongShape` and `aCompareAndSetThatFailsAbortsNoValidTask`.

**Why the exception stays.** One case is wider than the words before this fix: a key keeps its shape because the batch's `compare-and-set` finds another value. No release has kept the promise there.
On 0.5.0, where a key held 1, a task that added to a counter, made `compare-and-set(k, 5, 0.0)` and merged 0.5 was aborted with the counter written. That release's manual excepted all tasks that set or remove any key of the map.

Nor can it be kept. Let the key hold 5, so that the task is valid and must be written. Once its counter has been read, a client merges 1 into the key, which changes no shape. The comparison now fails, and the merge cannot be made.
Both runs are alike until the counter is written, so only a lock on the key could tell them apart, [which has no place here](tagged-maps-skip-shape-check.md). Refusing the task while the key holds 1 would abort it though another task
may yet make that 5. The manual has its former words again, with just this case added.
