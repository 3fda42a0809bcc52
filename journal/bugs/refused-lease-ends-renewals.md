# A refused `lease` ended a Python client's renewals for good

**Found by** the tester of the core, in `w-core-refused-lease-kills-renewals`. 0.5.0 has it too.

**How it showed.** After a loop with `lease=1e12` had rightly got `BAD_ARGUMENT`, `task.check()` never raised in that client's later loops.

**Cause.** The thread of renewals waited for a third of that lease, which overflowed the timer. It died, and was still taken to be running.

**Fix.** It waits for one usual period at most. Java's timers saturate.

**Test.** `test_renewals_go_on_after_a_loop_whose_lease_was_refused` fails without it.
