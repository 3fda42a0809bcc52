# An ended run's worker answered the next run

**Found by** the independent test of runs and forests, in its case `forests/late-worker-answers-next-run`.

**How it showed.** A worker that was paused during one run stored its result as that of the next run's equal call.

**Cause.** A call's state had the same place in every run of one name.

**Fix.** Each generation has its own map of states, and each driver its own queue. An outcome names its driver, and one from another driver is checked
like any that is reused. The driver's number could not simply go into the key, since that would end all reuse.

**Tests.** `test_an_ended_runs_worker_does_not_answer_the_next` in `python/tests/test_run_drivers.py`.
