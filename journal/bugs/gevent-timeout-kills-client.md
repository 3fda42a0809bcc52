# A green thread's timeout killed the client and lost its items

**Found by** the independent test of the Python client.

**How it showed.** 60 clients polled under `gevent.Timeout`, and one node was killed. Up to 6 refused every later call, and lost an item behind a clean `close`.

**Cause.** A turn called `getaddrinfo` even for a numeric address, and under eventlet it polled. Both let other green threads run, so a
timeout could land in the turn, where it was taken for [an interrupt](signal-drops-item-silently.md).

**Fix.** Numeric addresses are parsed by `inet_pton`, and a turn catches up by reading its sockets without a poll. Should a timeout
land in a turn all the same, nothing is lost.

**Tests.** `test_interrupts.py::test_no_other_green_thread_runs_inside_a_turn`, and the gevent worker of the test that raises at every line.

**Case.** `python/gevent-timeout-kills-client`.
