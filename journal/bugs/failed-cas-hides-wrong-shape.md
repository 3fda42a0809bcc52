# A task's failed compare-and-set hid a wrong shape, or aborted a valid task

**Found by** the independent test of the core, as `failed-cas-hides-wrong-shape`.

**How it showed.** A key held 1. After `compare-and-set(k, null, 0)`, a merge of 0.5 was refused only once the task's earlier writes had been made. And `put-if-absent(k, "none")` with a merge of 1, which is valid, aborted the set.

**Cause.** The home took a key for absent after any `compare-and-set`.

**Fix.** It keeps everything that the key may hold (`PossibleShapes`): what the map has now, nothing, or a shape that the batch gave it. A merge that fits neither of the last two is
compared with the map if the first is possible, and refused otherwise. A merge whose fit depends on a condition's outcome can still be refused late, and the manual's exception is now worded so.

**Tests.** `ShapeStoriesTest.aCompareAndSetThatFailsHidesNoWrongShape` and `aCompareAndSetThatFailsAbortsNoValidTask`.
