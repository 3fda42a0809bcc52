# A run that went on after `LEASE_LOST` counted its twin's item twice

**Found by** reading, while [its sibling](twins-that-release-count-an-item-twice.md) was being fixed.

**How it showed.** In each round a program receives an item, confirms it, and adds it under the round's step key. After `LEASE_LOST` it skips the round. Two runs received in round 0, and one confirmed first.
The other got `LEASE_LOST`, and its round 1 got the twin's item of round 0, which it added again. The sum was 2 where the item was 1, on real nodes, in Java and in Python. It took no fault.

**Cause.** After `LEASE_LOST` the client kept its number, or its key's attempt, if a twin had recorded something else there. That is right only for a program whose next `receive` repeats the lost one.

**No answer suits both programs.** One that receives again and one that goes on to its next round make the very same calls. The first needs the twin's item, and the second must not have it.
The same holds for a step key, which may be used again in a later round. So that call can only be refused.

**Fix.** A lost item is now treated as a released one is. It is owed, also when the confirm itself has found the twin's record, and any record that does not settle it gives `SUPERSEDED` until the run resumes.
The flag that told the two cases apart is gone from both clients.

**Cost.** A run that loses a race for a `receive` to its twin must stop or resume, where it could receive again before. So must the original of a pickled copy that loses one to a twin, and a run whose own
given-up confirm arrives after it has received another item at that place. The run whose record was stored is never refused for it.

**Tests.** `RerunStoriesTest.soMustOneThatLostItsItem`, and `test_one_that_lost_its_item_where_its_twin_got_another_must_resume` in `python/tests/test_twins.py`.
The simulator's drawn programs took any `SUPERSEDED` without a checkpoint for a fault. They now allow it only between a confirm's `LEASE_LOST` and the run's next item, and only if another request has made the same call.
