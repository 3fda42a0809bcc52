# A rerun took back the permits that it had handed on

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A producer put its leases in a queue, and a consumer released them. After a rerun no slot was free.

**Cause.** `reacquire` granted a lease again whoever had released it.

**Fix.** A semaphore remembers the leases that another client than their holder released, until that holder acquires after a later
checkpoint. `reacquire` answers for those without taking them.

**What else was considered.** Taking them again and releasing them at `close` would still block a producer that had handed on more leases
than there are permits.

**Cost.** About 144 bytes for each such lease. A rerun does not hold a lease that an operator released for it.

**Tests.** `LeaseReplayTest`.

**In Python.** The same rule: `test_reruns.py::test_a_rerun_does_not_take_back_a_permit_that_another_client_released`.

**Case.** `record/rerun-retakes-handed-over-permits`.
