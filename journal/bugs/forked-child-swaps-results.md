# A driver got the result of its forked child's call

**Found by** the independent test of the clients, in `clients/forked-child-swaps-results`.

**How it showed.** The driver asked for February's total and got January's.

**Cause.** The child sent its call under the driver's next number, and the line took the driver's own for a retry.

**Fix.** `submit`, joblib's backend, `share` and both kinds of `cancel` raise in any other process, before they take a lock. `shutdown` does nothing there. The child has none of the threads that collect results, so it cannot be served.

**Cost.** A `getpid` for each call.

**Test.** `test_run_surroundings.py::test_a_forked_child_cannot_use_its_parents_run`.
