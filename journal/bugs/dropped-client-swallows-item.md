# An idle Python client kept its given-up take, and swallowed an item

**Found by** the independent test of the clients' newest fixes. No release had it.

**How it showed.** A pool's job gave up a `take` and an `acquire`, and returned. Its idle process took an item and a lock that came 15 s later, and ended without closing.

**Cause.** [The thread that keeps such a wait in touch](idle-poller-stalls-puts.md) ran for as long as anything referred to the client. The error itself did, in a cycle, and so would a global.

**Fix.** After 2.5 s with no call, that thread ends the wait as if its limit had passed, and stays for the answer. What the wait had taken by then is kept for its repeat, or for `close`.

**What failed.** Ending the connection, so that the cluster would withdraw the wait, led independent tests to three more bugs. A named worker in a task lost its place. A barrier's release,
and the item of a take that had just been served, had no socket to wait in, and were gone after two minutes.

**Cost.** A program that pauses for that long between two tries loses its place in line.

**Tests.** `test_idle_takers.py`.
