# A call wrote into another run's namespace

**Found by** the independent test of runs and forests, in its case `forests/thread-worker-writes-into-other-run`.

**How it showed.** On a platform that runs handlers on threads, one run's tasks were counted in the other, with no error.

**Cause.** `muster.worker.client()` read one variable of the process.

**Fix.** A call's worker is in its context. A thread that the call starts has no such context, so it gets the only run for which the process is making
calls, or else an error.

**Tests.** `test_workers_on_threads_of_one_process_each_belong_to_their_own_run` in `python/tests/test_run_drivers.py`.
