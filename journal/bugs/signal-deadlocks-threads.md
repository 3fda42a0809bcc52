# On Python 3.14 a signal left the driver's lock held, and all threads hung

**Found by** the independent test of the Python client.

**How it showed.** Eight threads and the main one shared a client. After 18 to 74 interrupts, all eight hung past their deadlines.

**Cause.** That interpreter can raise after `with lock` has acquired and before its block has begun.

**Fix.** A turn is claimed by one `dict.setdefault`, and a claim whose holder has left is taken over ([interrupts](../python-interrupts.md)).
Releasing the lock in an `except` block was suggested, but a second signal can skip that, and gevent's lock has gaps of its own.

**Cost.** A thread wakes once a second while it waits, in case the one that should wake it was interrupted twice.

**Test.** The shared workers of `test_interrupts.py::test_an_exception_at_any_line_garbles_no_call_and_loses_nothing`.

**Case.** `python/signal-deadlocks-threads`.
