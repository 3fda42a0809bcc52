# A resumed Python wait ignored its limit, or ended at the old one

**Found by** the independent test of the Python client.

**How it showed.** After a cancelled wait, `try_acquire()` and `take(limit=0.1)` blocked for the whole deadline. `take(limit=20)` after a
cancelled `take(limit=1)` returned within a second.

**Cause.** The new request took the old call over, with the limit that its group already had.

**Fix.** As in the Java client, a resumed wait that ends at an earlier request's limit is made afresh, and one that outlasts its own is ended by
a copy with the limit 0. Withdrawing it was suggested, but that does not end an arrival.

**Cost.** Such a wait ends up to 200 ms after its limit.

**Tests.** `test_given_up_waits.py::test_a_resumed_wait_ends_at_its_own_limit`, and the trace "a resumed wait does not end at the limit of the request that began it".

**Case.** `python/resumed-wait-ignores-limit`.
