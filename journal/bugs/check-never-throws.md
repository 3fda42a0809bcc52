# A straggler's `check()` never threw

**Found by** the independent test of sets of tasks and waves, as `waves/check-never-throws`.

**How it showed.** A duplicate won a slow worker's task, and the run was then dropped. The slow body's `task.check()` never threw.

**Cause.** Only renewals bring that news, and both clients stopped renewing once the lease had ended. That was meant for idle workers, which wait in `finish`.

**Fix.** Renewals go on for as long as a body runs.

**Tests.** `TaskEndingStoriesTest.aBodyWhoseTaskAnotherHasWonHearsOfAnAbort`; `test_a_body_hears_of_an_abort_though_its_lease_has_ended`.
