# An idle Python client kept its given-up take, and swallowed an item

**Found by** the independent test of the clients' newest fixes. No release had it.

**How it showed.** A pool's job gave up a `take` and an `acquire`, and returned. Its idle process took an item and a lock that came 15 s later, and ended without closing.

**Cause.** [The thread that keeps such a wait in touch](idle-poller-stalls-puts.md) ran for as long as anything referred to the client. The error itself did, in a cycle, and so would a global.

**Fix.** After 2.5 s with no call, that thread ends the connection, so the cluster withdraws the wait at once and holds up nobody. The client's next call makes it again.

The first version ended it as after an interrupt, which made a named worker in a task lose its place. The independent test of the fixes to waits found that.
It also found that a barrier's release, which would have waited in the socket, was then lost after two minutes. So a client with any other unanswered wait only falls silent, as in 0.3.0, and can hold up a `put` for some seconds.

**Cost.** A program that pauses for that long between two tries loses its place in line, and connects again.

**Tests.** `test_idle_takers.py`.
