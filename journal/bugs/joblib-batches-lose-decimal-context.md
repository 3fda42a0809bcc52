# joblib's later batches lost the driver's decimal context

**Found by** a new independent test of runs, in `plain-settings-stay-behind`. No release had it.

**How it showed.** With a precision of 4, one `Parallel` gave four results of 4 digits and eight of 28.

**Cause.** Later batches are submitted from callbacks' threads, and each thread has its own context. In a worker, too, the context was set before the call was loaded, so a module that sets it at its import had the last word.

**Fix.** The backend notes the context as each use of a `Parallel` starts. A worker sets it for each call, after loading that.

**Cost.** A worker makes one context for each call, if the driver's is not the default.

**Test.** `test_run_surroundings.py::test_all_of_joblibs_batches_have_the_decimal_context_of_their_start` and `test_a_workers_import_does_not_undo_the_drivers_decimal_context`.
