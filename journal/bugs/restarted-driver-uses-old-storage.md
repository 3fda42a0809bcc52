# A restarted driver sent its workers to the old storage

**Found by** the independent test of runs and forests, in its case `forests/restarted-driver-uses-old-storage`.

**How it showed.** After a failure with a temporary folder as storage, every later driver got `FileNotFoundError`.

**Cause.** A driver trusted the index's mark that equal data was already whole.

**Fix.** Each driver writes its own data, and an earlier result is reused only if it loads.

**Tests.** `test_a_restart_does_without_the_files_that_were_lost_or_damaged` in `python/tests/test_run_drivers.py`.
