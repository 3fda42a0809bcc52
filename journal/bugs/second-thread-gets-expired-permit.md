# A Python thread got a permit that had expired while another kept the GIL

**Found by** the independent test of clients, leases and checkpoints, in the case `second-thread-gets-expired-permit`.

**How it showed.** Two threads each held a permit around a compiled call of 13 s. In 11 of 12 processes, the second entered its block after a rival had been granted its permit. An asyncio job's keyed `receive` got an expired item likewise.

**Cause.** The standby was told of a grant only when its caller woke, after the engine's last check. A thread could also write to a standby that another had yet to start.

**Fix.** The turn that finds a grant tells the standby, and only then checks that the grant still lasts. A standby's sockets are shared only once it has been started. An unnamed coroutine tells the standby when it wakes, as before: keeping its grant sooner deadlocked a loop that was itself waiting for the permit. A second check in the blocking driver would have missed a named client's receive, which cannot be reopened.

**Cost.** A client's other calls wait for the shell that starts the standby.

**Tests.** `test_no_lease_goes_without_a_standby` in `python/tests/test_standby.py` has a thread that is held up just before the standby is told, and two asyncio jobs.
