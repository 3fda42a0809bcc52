# Python's `close` forgot the item of a take that missed its deadline meanwhile

**Found by** the independent test of the clients, in the case `clients/close-forgets-item-of-timed-out-take`.

**How it showed.** A take's confirm got through, the network broke, and the take's deadline passed while `close` waited. `close` returned cleanly, and the item was gone.

**Cause.** While the client was closing, a failed take counted its item as the caller's, because the error carried it. But errors also carried items that the client put back, so no caller could use them.

**Fix.** The item has one owner. It is the caller's only if the error carries it, and an unnamed take's error does so only when the confirm was answered with an unknown outcome. Otherwise the client puts it back, or `close` throws with it.

**Tests.** `test_a_takes_item_ends_with_one_of_its_queue_its_caller_and_the_closer` in `python/tests/test_ownership.py` loses each call or its reply in turn, and follows that with every order of a deadline, a cancellation, a close and a reconnection.
