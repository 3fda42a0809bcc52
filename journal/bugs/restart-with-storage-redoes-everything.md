# With `storage=`, a restarted driver redid everything

**Found by** the independent test of runs and forests, in its case `forests/restart-with-storage-redoes-everything`.

**How it showed.** All 12 finished calls were made again.

**Cause.** A call's pickle held the storage's URL, which pickle wrote differently when it came from the cluster.

**Fix.** A pickle names its large parts only by digest and size. The location travels beside it.

**Tests.** `test_a_restart_with_storage_redoes_nothing` in `python/tests/test_run_drivers.py`.
