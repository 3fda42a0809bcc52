# A run failed when its driver's token was replaced

**Found by** reading the code beside the case `field/run-fails-after-authority-is-replaced`.

**How it showed.** Once the old token had been withdrawn as the manual describes, all futures failed with `BrokenExecutor`.

**Cause.** A worker that was locked out ended as one that could never join, which fails the run.

**Fix.** It leaves like an idle one, and its successor gets a run token made from the new token.

**Tests.** `test_a_runs_workers_are_replaced_when_the_drivers_token_is` in `python/tests/test_security.py`.
