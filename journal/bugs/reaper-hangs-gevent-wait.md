# `import muster` made `gevent.wait()` hang in a container's first process

**Found by** the tester of clients and connectors, in `w-clients-reaper-hangs-gevent-wait`. It was never released.

**How it showed.** As process 1, a program that had monkey-patched first never returned from `gevent.wait()`.

**Cause.** The reaper of standbys ran as a greenlet, whose timer kept the loop alive.

**Fix.** It takes gevent's originals of `start_new_thread` and `sleep`.

**Test.** `test_the_reaper_lets_gevents_loop_end` fails without it.
