# After an edit with no reload, each call started a worker only to fail

**Found by** the independent test of runs, in the case `each-failing-call-starts-a-worker`. It came with the fix for [unrelated calls that failed](edited-module-fails-unrelated-calls.md).

**How it showed.** After a module was saved, 30 calls got their `ImportError` from 30 processes.

**Cause.** A worker with another version of a module always made way, even for one that would import the same.

**First fix.** A local worker stayed if the call's pickle named the module. That missed indirect imports and launched workers, and has been deleted.

**Fix.** During a call, a worker refuses to import a file that differs from the driver's version. The call fails, and the worker stays fit for others.
The refusal is no `Exception`, so that a fallback for a missing module does not catch it. If code catches it all the same, the worker counts as having another version, and is replaced as before.
So is one that imports the module on another thread. A refusal may leave a package half imported, so the worker also makes way, once, when the file and the driver agree again.

**Cost.** A call that only asks `importlib` whether such a module exists fails too.

**Tests.** In `python/tests/test_run_drivers.py`: `test_a_worker_is_not_replaced_by_one_that_would_fail_alike`, `test_nor_is_a_launched_worker_whose_files_differ`
and `test_no_call_goes_on_without_a_module_that_its_worker_refused`.
