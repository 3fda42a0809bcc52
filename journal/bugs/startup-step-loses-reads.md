# A step at a worker's start lost the reads after its checkpoint

**Found by** the independent test of the clients' newest fixes.

**How it showed.** A worker with one thread resumed, made a step, and then worked in rounds with checkpoints. Its rerun's first read saw the present, and two
rounds counted three times. Release 0.3.0 was right.

**Cause.** The client took a step for new if its process had not begun it since the checkpoint. The read's record said that no step had come before it, and so was refused.

**Fix.** A step's claim records the place where it was first begun, and the step moves reads only there, once it has an outcome. Otherwise reads are counted as in 0.3.0.
[Steps and reads](../steps-and-reads.md#the-third-design-refuse-only-on-evidence) has the rule, its cost, and what is left.

**Tests.** `ReadsAroundStepsTest.aStepThatWasFirstBegunElsewhereMovesNoRead` and `aRerunThatRepeatsItsReadsGetsTheirResultsWhateverItsStepsDo`,
`test_a_step_that_every_run_makes_at_its_start_moves_no_read`, and the trace "a step that was first begun elsewhere moves no read".
