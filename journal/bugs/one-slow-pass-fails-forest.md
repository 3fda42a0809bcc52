# One slow pass failed a forest as ten deaths

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/one-slow-pass-fails-forest`.

**How it showed.** Once a pass had outlasted the workers' time limit, no worker began another, and `fit` said that ten had died.

**Cause.** A function's longest time was kept for good, a new worker's refusal counted as an attempt, and a pass was one call that never looked at the
time.

**Fix.** A new worker always tries its first call, and forgets a time that is longer than its whole life. A forest's worker leaves a pass between two
tasks when its time is short.

**Cost.** A call that really is too long for its platform now takes ten workers' lives to fail.

**Tests.** `test_one_call_that_outlasted_its_worker_does_not_fail_the_next` in `python/tests/test_run.py`, which replaces a test that required the
refusal, and `test_a_worker_that_is_short_of_time_leaves_a_pass_between_its_tasks` in `python/tests/test_run_forests.py`.
