# joblib's calls went to another thread's run

**Found by** the independent test of the same mistakes elsewhere, in its case `kin/joblib-calls-go-to-other-run`.

**How it showed.** With two runs open on two threads, the first one's calls counted in the second.

**Cause.** The name "muster" was bound to the latest run of the process.

**Fix.** It means the latest open run of its thread or task. A thread that has had none gets the process's only run, or else an error.

**Tests.** `test_joblib_uses_the_run_of_its_own_thread` in `python/tests/test_run_drivers.py`.
