# Closing `muster.worker.client()` made a call ten times

**Found by** the independent test of the clients, in `clients/closing-workers-client-repeats-call`.

**How it showed.** One call with a `with` block added 10 to a counter, and failed as if ten workers had died.

**Cause.** The call had the worker's own client, which could then not send the outcome.

**Fix.** A call gets a view whose `close` does nothing. It costs nothing.

**Test.** `test_run_surroundings.py::test_a_calls_client_has_its_runs_arrays_and_stays_open`.
