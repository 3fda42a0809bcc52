# Local workers imported from the current folder

**Found by** the independent test of runs and forests, in its case `forests/workers-import-from-current-folder`.

**How it showed.** Workers ran a working copy's module while the driver had the released one. With a `logging.py` there, they died and were restarted
for ever.

**Cause.** `python -m` puts the current folder first, and `-P` needs Python 3.11.

**Fix.** Workers start by `-c`, and drop that entry before they import anything. They also follow later changes of the driver's `sys.path` and current
folder. Eight in a row that end as they start fail the run.

**Tests.** `test_local_workers_find_modules_and_files_as_the_driver_does` and `test_workers_that_cannot_start_fail_the_run` in
`python/tests/test_run_drivers.py`.
