# A given-up step made a rerun lose its reads

**Found by** the independent test of the newest fixes.

**How it showed.** A named worker gave up a waiting step and did not repeat it. Later it read an unrelated counter and branched on it.
The rerun's read saw the present, and both branches counted. 0.3.0 passes both cases.

1. The step was begun before a checkpoint and given up after it. The rerun resumed from the checkpoint, so it never made the step.
2. In a worker with one thread, the step missed its deadline in the first run only.

**Cause.** A waiting step that is left without a recorded outcome moves every read until it is repeated or a checkpoint is saved (see
rerun-reads-from-before-retried-step). Since open-step-moves-all-reads, it was counted where it ended, even past a checkpoint.

**Fix.** In both clients, how a step ends no longer moves any read. [Steps and reads](../steps-and-reads.md) has the rule. An earlier fix had only kept
a step from being left open past a checkpoint.

**Cost.** rerun-reads-from-before-retried-step is open again.

**What was tried.** Closing an open step at the worker's next change made the finder's script pass in both clients. It was dropped after a review: a run that
reads after that change and then repeats the step would again leave an old result where its rerun reads.

**Tests.** `ReadsAroundStepsTest.aStepMayFailInOneRunOnly`, the trace "a step that was begun before a checkpoint moves no read after it",
`test_a_rerun_keeps_its_reads_although_a_step_from_before_its_checkpoint_was_given_up` and
`test_a_rerun_keeps_its_reads_although_a_step_missed_its_deadline_in_the_first_run_only`.
