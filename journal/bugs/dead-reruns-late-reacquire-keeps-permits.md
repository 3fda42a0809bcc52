# A dead rerun's late request took back a lease that the next run had released

**Found by** the simulator, in seed 401034939 on 277d9835. **It is open.** Its story fails on d3cae1ed too. It has not been tried on real processes.

**How it showed.** A worker waited for ever for a semaphore, although every lease that any caller had been given was released.

**Cause.** Another worker's second run was told to confirm its lease, and sent `reacquire`. That was held up for about four seconds. Meanwhile the run closed, with a
warning that it could not withdraw the call, and the third run took the lease over, released it and finished. The `reacquire` then arrived, and the lease, which had no time to live, was
granted again to nobody. A run that is killed gives no warning. No permit was held twice.

**No fix was tried**, as it was found too late to test a change to the log's rules and both clients. Runs have no order, and two may go on at once, so the group sees just what it would if
a new run had begun, which must get the lease. A fix would have to ask whether the sender still lives. For example, a semaphore could turn back a `reacquire` that is stamped before the lease's last
release, and a live client would send another. It would have to remember when leases were released.

**What frees the permits.** A time to live does, and so does one more run of the worker, if no checkpoint has passed that `acquire`.

**Tests.** `LateReacquireTest.thePermitStaysFree` is expected to fail. The other two tests there show the remedies.
