# joblib hung on a late bad item, or when the run fed it

**Found by** the independent test of runs and forests, in its case `forests/joblib-hangs-on-late-bad-item`.

**How it showed.** `Parallel` never returned if its 50th item could not be pickled, or if its input waited for one of the run's futures.

**Cause.** joblib reads and submits later items in a future's callback. That ran on the thread that collects results, where an error was only logged.

**Fix.** A failed submission is a failed future. Each `Parallel` has a thread for its callbacks, since one may feed another. The program's own
callbacks share one more, so they still run one at a time.

**Tests.** `test_joblib_raises_for_a_late_item_that_cannot_be_submitted` and `test_the_run_can_feed_joblib_and_a_callback_can_wait_for_it` in
`python/tests/test_run_calls.py`.
