# A step beside a numbered receive made every rerun diverge

**Found by** the independent test of named workers, as `step-beside-a-held-item-diverges`.

**How it showed.** Another thread's step came while a `receive` waited. Reruns got the item at once, and then `DIVERGED`.

**Cause.** The step's key entered the confirm's context if the receive was still waiting, but not if its item was held.

**Fix.** A numbered receive that hands out an item drops the keys that were added since it was asked for. So its confirm always has the receive's keys.

**Cost.** A rerun that skips or adds a step there is not refused, just as while the item is held.

**Tests.** `RerunStoriesTest.aStepMayComeWhileAReceiveWaitsInOneRunAndHoldsItsItemInAnother`, and its like in `python/tests/test_places.py`.
