# A worker's event and path stayed in its environment

**Found by** the independent tests of the executor and of the clients, in `executor/run-inside-launched-worker-hangs`, `executor/call-cannot-start-another-python` and `clients/secured-call-counts-in-other-namespace`.

**How it showed.** On a secured cluster, ten calls' own `muster.Client()` counted in the run's namespace, and the driver's read 0. A run inside a launched worker started workers for ever. A tool on another Python crashed.

**Cause.** The run token, the ticket and a `PYTHONPATH` with the standard library stayed where clients, runs and programs read them.

**Fix.** A local worker gets its event and its path in two variables of its own, so the driver's are untouched. Every worker removes its event as it starts. If the run's cluster is not the driver's `MUSTER_CLUSTER`, the setting carries that.

**Cost.** A call that relied on `MUSTER_NAMESPACE`, or a program that it starts and that relied on the driver's `sys.path`, must now be given those.

**Test.** `test_run_surroundings.py`: the ingredient "variables", and `test_a_launched_workers_call_sees_no_event_and_can_open_a_run`.
