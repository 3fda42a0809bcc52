# A named Python client that dropped a `receive` refused every change for good

**Found by** the independent test of the clients, in the case `clients/dropped-receive-wedges-named-client`.

**How it showed.** The lease expired, but the client went on believing that it held the item. It refused changes and `resume`, and its reads went unrecorded.

**Cause.** Only the thread that renews leases noticed that the delivery was gone, and it told nobody.

**Fix.** Each request first drops the items whose holders can no longer end them, with or without a time to live. They count as released, so a rerun is given the same item there. The request does this, and not the thread, so that the place in the program does not depend on a timer.

**Tests.** `test_a_worker_goes_on_after_it_has_dropped_a_receive_unread` in `python/tests/test_places.py`.
