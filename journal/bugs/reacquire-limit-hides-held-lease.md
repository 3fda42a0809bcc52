# A permit stayed held after a clean close

**Found by** the simulator, with seed 114003939.

**How it showed.** A rerun's `reacquire` was granted after its caller had given up. The next one reached its limit, and `close` reported nothing.

**Cause.** Clients took `WAIT_LIMIT` to mean that the lease was not held. But a held lease waits too while another worker's rerun has overdrawn
the semaphore. Python remembered an earlier `reacquire`, but like Java it forgot what an unanswered copy of the `acquire` itself might have taken.

**Fix.** A limit shows only that this `reacquire` took nothing. If an earlier copy or `reacquire` of this client may have been granted the
lease, `close` still reports it.

**Cost.** `close` can report such a lease although it has expired, or although the unanswered copy only found an earlier run's record.

**Tests.** The three traces that begin "closing reports" and have "although" in their names. All failed in Java, and two in Python.
