# Large values failed once the main thread had ended

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/large-values-fail-after-main-thread-ends`.

**How it showed.** In a run on a thread that outlived the main one, every value of 256 KiB or more raised `RuntimeError`.

**Cause.** A `ThreadPoolExecutor` refuses work from then on.

**Fix.** Runs and forests use plain threads.

**Tests.** `test_large_values_travel_after_the_main_thread_has_ended` in `python/tests/test_run_calls.py`.
