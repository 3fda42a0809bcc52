# A step beside a loop over tasks made a faithful rerun diverge

**Found by** the independent test of the clients, as a relative of `clients/concurrent-receives-make-rerun-diverge`.

**How it showed.** Another thread's step came during a loop in one run and before it in the next, whose following numbered call got `DIVERGED`.

**Cause.** A key entered that call's context only if no loop was open, since a step inside one may be a task's. A sum can only be equal or not, but faithful
runs differ: all that holds is that each has made, somewhere, the steps that the other made outside loops.

**Fix.** The first run to get there records both sets of keys under a step of its own (`CallContext`). A run that passes that test uses the first one's context.
Any other uses its own, and is refused as before. So an added step still never gets a read from before it.

A run that differed may have been the first to record its sets, so after `DIVERGED` a run also tries its own context. Python had also let a keyed `receive` inside
a task empty the context, which refused a rerun that got no task. It now follows Java.

**Rejected.** Scopes for each thread fail when a task's body uses a pool. Leaving all keys out let a read from before an added step through.
At first a checkpoint left the loops' keys out, and a resumed run was excused half of the test. `RerunsTest` refused that, since such a run could skip a step.
They now go with the checkpoint's state. Among its other keys, whose length orders checkpoints, they would let a slow run with many tasks replace a later one.

**Cost.** One more step for each numbered call that follows both a loop and a step. It keeps eight bytes for each key, and needs two groups, as any step does.
A checkpoint before that call has eight bytes for each of the loops' keys. Past 2^19 steps inside loops, a faithful run can still be refused, so
`test_a_step_may_fall_inside_a_loop_that_has_had_very_many` is expected to fail. It is a refusal, and never a wrong answer.
To count a full set as holding every key would turn it into one, and a higher cap only moves the limit while every checkpoint grows. What looks sound, but has not been built, is to
record each full set under a step of its own, keep only that step's name, and fetch it when a key is missing.

**Tests.** `RerunStoriesTest.aStepMayComeBesideALoopInOneRunAndOutsideItInAnother` and the one after it, and five in `python/tests/test_places.py`.
