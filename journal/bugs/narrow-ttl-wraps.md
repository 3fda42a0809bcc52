# A time to live in one of NumPy's narrow types came out too short

**Found by** an independent test of the clients, by reading.

**How it showed.** `ttl=numpy.int32(86400)` wrapped round as it was turned into microseconds, so a lease or a namespace would end after minutes and not a day. A deadline or a wait limit in `float32` was rounded to that type once the clock had been added.

**Cause.** The Python client computed in its caller's type.

**Fix.** Every time becomes a Python `float` first.

**Tests.** `test_times_in_numpys_narrow_types_keep_their_length` in `python/tests/test_ownership.py`.
