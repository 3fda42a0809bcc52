# Under gevent, a forked child read its parent's connection

**Found by** the independent test of the clients' newest fixes.

**How it showed.** A program gave up a `take` and later forked. In 4 of 8 trials the parent then read arrays with parts of other replies in them.

**Cause.** Green threads live on in a child, and [the one that kept the wait in touch](idle-poller-stalls-puts.md) went on reading the shared socket. So would any green thread that was in a call at the fork, in 0.3.0 too.

**Fix.** No turn is taken in another process than the driver's own. A call that tries fails in the child, and the client's own threads end there.

**Cost.** One `getpid` for each turn.

**Test.** `test_a_forked_childs_green_threads_leave_the_parents_connection_alone`.
