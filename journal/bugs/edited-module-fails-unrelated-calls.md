# An edited module failed calls that never used it

**Found by** an independent test of the fix for [reused results of old code](restart-reuses-old-codes-results.md).

**How it showed.** A driver edited and reloaded a module. Even `pow(3, 2)` then failed with `ImportError`, for the rest of the run.

**Cause.** A result is judged by all that its worker has imported, and nothing replaced a worker that had the other version.

**Fix.** Each call names the program's modules as the driver had them when it was submitted, so a later reload fails no call that is under way. A local or launched worker that has another version from
earlier calls gives the call back unbegun and leaves, and its driver starts another. The worker also makes the check after the call, which the driver used to make.
Tracing which modules a call uses was rejected, since it would miss a constant that is read. So was reloading inside the worker, where other modules would keep references to the old code.

**Still open.** Nothing replaces a worker that the user started, and a platform may start the new worker in the old process. Those still fail every call, with an error that says to start them again.

**Cost.** Until the driver reloads an edited module, each call that imports it fails and [may cost a worker's start](each-failing-call-starts-a-worker.md). A driver stores one list of its modules whenever they change.

**Tests.** In `python/tests/test_run_drivers.py`: `test_an_edited_module_does_not_fail_calls_that_never_use_it`, `test_workers_follow_an_edit_once_the_driver_has_reloaded_the_module`,
and `test_nor_does_an_edit_fail_other_calls_on_a_worker_that_the_user_started`, which is expected to fail.
