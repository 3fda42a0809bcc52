# A driver that ended with status 0 left its results to every later night

**Found by** the independent test of runs and forests, in its case `forests/exit-zero-leaves-stale-results`.

**How it showed.** With `sys.exit(main(run))` inside the block, each later night printed the first night's total.

**Cause.** `Run.__exit__` took every exception for a failure. Nothing was freed either after a caught `BrokenExecutor`, an abandoned generator, or in
a program that never closed its run.

**Fix.** All of these end the run. Ending is one `compare-and-set` that moves the drivers' counter to the next generation, and results are kept by
generation. So a driver that is killed while it clears up has still ended. A forked child that leaves the block does nothing.

**Cost.** Python does not tell an exit handler the status, so a run that is neither in a block nor closed also loses its results at `sys.exit(1)`.

**Tests.** `test_only_a_driver_that_failed_leaves_its_results` and `test_a_driver_says_once_that_it_carries_on` in `python/tests/test_run_drivers.py`.
