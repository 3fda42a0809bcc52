# A run said `finished` though its calls were dropped, or its driver had failed

**Found by** the independent test of the executor, in `executor/exit-drops-calls-and-says-finished`, and the review of what the manual admits (A44), in `suspects/failed-exit-is-recorded-as-finished`.

**How it showed.** Seven of eight calls were never made. On Python 3.9, `raise SystemExit(1)` in a fit was recorded as finished, and the next driver deleted the trees.

**Cause.** The function that ends an unclosed run waited for nothing. Before Python 3.12 it saw only exits through `sys.exit`.

**Fix.** It waits for the calls, and records a failure if that is interrupted or the run breaks. On older Pythons it keeps the outermost frame, whose last instruction shows whether the program reached its end.
Any other exit of unknown status is recorded as failed, with that reason, and the work is kept.

`sys.exit(main())` [needed more](exit-of-main-counts-as-failure.md).

**Cost.** Before 3.12, an unclosed run that ends by `raise SystemExit(0)` counts as failed. Python frees the exception before `atexit`, and only tracing the whole program would show it.

**Test.** The last step of the programs in `tests/like_a_pool.py`, and `test_run_record.py::test_and_so_it_has_by_sys_exit_on_a_python_without_monitoring`.
