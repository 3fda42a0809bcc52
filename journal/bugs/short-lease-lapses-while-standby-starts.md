# A short lease could lapse while its standby was starting

**Found by** running `test_a_short_lease_of_a_task_is_kept_too` on starved cores.

**How it showed.** With about 2% of a core for each process, a task with a lease of 5 s lapsed under a held GIL.

**Cause.** The body began once the standby had been spawned, and an interpreter may need seconds to start there. That failure was not traced further, but a standby whose start is delayed shows the same.

**Fix.** A loop whose lease is under nine seconds waits until the standby says that it is ready, before its first claim. Longer leases leave the standby that long to start.

**Cost.** Such a process's first loop begins later by one interpreter's start, during which an event loop is blocked.

**Tests.** `test_a_short_lease_is_kept_though_the_standby_is_slow_to_start` in `python/tests/test_standby.py`.
