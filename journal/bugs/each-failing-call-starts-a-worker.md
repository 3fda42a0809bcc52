# After an edit with no reload, each call started a worker only to fail

**Found by** the independent test of runs, in the case `each-failing-call-starts-a-worker`. It came with the fix for [unrelated calls that failed](edited-module-fails-unrelated-calls.md).

**How it showed.** After a module was saved, 30 calls got their `ImportError` from 30 processes.

**Cause.** A worker with another version of a module always made way, even for one that would import the same.

**Fix.** A call lists the program's modules that its pickle names. A local worker stays if the call names one of its other versions, and all of those are still in their files.
Asking only whether the files are unchanged was rejected, since calls that never use the module would fail again. So was judging by the function's name, since its imports may depend on its arguments.

**Still open.** A call that reaches the module only through another, or imports it as it runs, still costs a start. So does each such failure on launched workers, whose successors may have other files.
The earlier fix stays, since failing sound calls is worse than starting workers for calls that fail anyway.

**Cost.** Each call carries the names of those modules.

**Tests.** `test_a_worker_is_not_replaced_by_one_that_would_fail_alike` in `python/tests/test_run_drivers.py`. Its variant with an indirect import is expected to fail.
