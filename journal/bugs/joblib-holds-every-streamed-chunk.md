# The driver kept every chunk that joblib streamed

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/joblib-holds-every-streamed-chunk`.

**How it showed.** It grew by 791 MB while it streamed 800.

**Cause.** The backend held each array so that its id would not be used again.

**Fix.** It holds none, since [arrays are known by their contents](joblib-sends-stale-array.md). The driver now grows by 30 MB.

**Tests.** `test_joblib_keeps_only_the_chunks_that_it_reads_ahead` in `python/tests/test_run_calls.py`.
