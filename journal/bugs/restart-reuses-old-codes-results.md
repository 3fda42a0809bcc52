# A restarted driver got the old code's results

**Found by** a review of the caveats in the manual.

**How it showed.** After a failure and a correction to a module, the next driver got the results from before the correction.

**Cause.** Functions in modules are pickled by name, and the pickle was all that identified a call.

**Fix.** Each outcome names the digests of the modules that its worker had imported, which covers helpers and late imports. An earlier driver's result
is reused only if those files are unchanged. A new result fails with `ImportError` if the worker had another version of one of the program's modules
than the driver has imported. Installed packages with compiled parts differ between platforms, so they are compared only if the driver has them in the
same folder. [A worker compares the rest](restart-misses-workers-own-modules.md).

**Cost.** Any edit to such a module redoes every call. An edit during a run [fails calls that use the module](edited-module-fails-unrelated-calls.md) until the driver reloads it. A worker hashes each
module that it imports once.

**Tests.** `test_a_result_is_reused_unless_a_module_that_its_worker_imported_has_changed` and
`test_a_worker_that_has_other_code_than_the_driver_gives_no_result` in `python/tests/test_run_drivers.py`.
