# Before Python 3.12, `sys.exit(main())` counted as a failure

**Found by** a new independent test of runs, in `exit-of-main-drops-calls`. No release had it.

**How it showed.** A driver with no `with` block ended with status 0, but its calls were dropped and its record said `failed`.

**Cause.** Opening a run wrapped `sys.exit`, but Python had looked that up before it called `main`.

**Fix.** On those Pythons, `import muster` wraps it. A program that imports `muster` only inside `main` still has an unknown status.

**Cost.** There `sys.exit` has one more frame, in every program that imports `muster`.

**Test.** `test_run_record.py::test_there_an_exit_with_what_main_returns_tells_its_status`.
