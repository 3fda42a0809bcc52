# A given-up step made a rerun lose its reads

**Found by** the independent test of the newest fixes.

**How it showed.** A named worker gave up a waiting step and did not repeat it. Later it read an unrelated counter and branched on it.
The rerun's read saw the present, and both branches counted. 0.3.0 passes both cases.

1. The step was begun before a checkpoint and given up after it. The rerun resumed from the checkpoint, so it never made the step.
2. In a worker with one thread, the step missed its deadline in the first run only.

**Cause.** A waiting step that is left without a recorded outcome moves every read until it is repeated or a checkpoint is saved (see
rerun-reads-from-before-retried-step). Since open-step-moves-all-reads, it was counted where it ended, even past a checkpoint.

**Fix.** In both clients, a step is left open only if no checkpoint has been begun since it was. That fixes case 1.

**Cost.** A read between the end of such a step and its repeat has no position of its own, as when the step is given up before the checkpoint.
So a rerun that skips both that read and the repeat can get the read's old result.

**What is left.** Case 2 is open. Simply not moving those reads would bring back
rerun-reads-from-before-retried-step, since the client cannot tell at the read whether the step will be repeated.

**What was tried.** Closing an open step at the worker's next change made the finder's script pass in both clients. It was dropped after a review: a run that
reads after that change and then repeats the step would again leave an old result where its rerun reads. Any rule that goes by positions alone seems to
trade one of these for the other. A group could instead note, in a read's record, which steps were open, and replay it unless the rerun has had one confirmed
that the earlier run repeated. That has not been tried.

**Tests.** Case 1 has the trace "a step that was begun before a checkpoint is not left open after it", which both clients follow, and
`test_a_rerun_keeps_its_reads_although_a_step_from_before_its_checkpoint_was_given_up`.
`test_a_rerun_keeps_its_reads_although_a_step_missed_its_deadline_in_the_first_run_only` shows case 2 and is expected to fail.
