# A restarted driver reused results after a module that only workers have had changed

**Found by** the fix for [reused results of old code](restart-reuses-old-codes-results.md), which left it open.

**How it showed.** A call imported a module from a folder that only workers search. After an edit, the next driver got the old result.

**Cause.** The driver took a module that it could not compare for unchanged.

**Fix.** It now queues such a call and leaves the old outcome in place. The worker that gets the call compares the digests with its own files, by name and at the
path that the old worker had used, and stores one verdict for that set of modules. The driver then reuses the outcome or has the call made again.
Resetting the call and sending the old outcome along was rejected, since a driver that failed meanwhile would lose the result.

**Cost.** Such a restart needs a worker, and stores the arguments of the calls that it submits before the verdict. A module that is found nowhere counts as changed, so a library that
imports code from temporary files makes a restart redo the calls of the workers that had imported it.

**Tests.** `test_a_result_is_not_reused_after_a_module_that_only_workers_have_has_changed` and
`test_a_result_is_reused_while_a_module_that_only_workers_have_stays_the_same` in `python/tests/test_run_drivers.py`.
