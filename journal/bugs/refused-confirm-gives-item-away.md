# A named Python confirm that was refused released its item

**Found by** the independent search for the clients' mistakes elsewhere, in the case `kin/refused-confirm-gives-item-away`.

**How it showed.** A confirm behind a step's wait was refused with the advice to wait first, but another worker got the item at once, and the worker's rerun got `DIVERGED`.

**Cause.** The client let go of the item before the confirm had been admitted, and the confirm's wind-up released it.

**Fix.** The confirm takes the item from its caller only once it has been admitted. A refusal changes nothing.

**Tests.** `test_a_confirm_that_is_refused_leaves_its_item_with_the_holder` in `python/tests/test_places.py`.
