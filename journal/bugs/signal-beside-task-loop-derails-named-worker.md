# A signal as a loop over tasks began or ended left the loop open for good

**Found by** the tester of the core, in `w-core-signal-beside-task-loop-derails-named-worker`.

**How it showed.** A named Python worker repeated an interrupted `run` to its end, and its next change was refused as "a change during a loop over tasks".

**Cause.** The loop was registered before the `try` whose `finally` removed it, and a signal could cut that `finally` short too. The renewals kept the dead loop in the same way, and went on renewing its tasks.

**Fix.** A loop is registered inside a `with` block whose exit is written in C, so no signal can cut it short. The program and the renewals each drop a loop whose block has been left.
By reading, a signal in the exit of the renewals' condition, which is written in Python, could keep its lock held. They now enter the lock itself. That has no test.

**Tests.** `test_a_run_of_tasks_that_is_repeated_keeps_its_workers_place` and `test_tasks_are_no_longer_renewed_if_a_signal_cuts_the_end_of_their_loop_short`, which fail without it.
