# joblib refused the only open run

**Found by** the independent test of the fixes of runs, before any release had the bug.

**How it showed.** A thread that had closed a run could not choose the backend of one that another thread had opened.

**Cause.** Closed runs still counted as belonging to the thread.

**Fix.** A thread with no open run is treated as one that never had a run.

**Tests.** `test_joblib_uses_the_only_open_run_on_a_thread_whose_own_is_closed` in `python/tests/test_run_drivers.py`.
