# A step made a rerun lose the results of unrelated reads

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A second thread's step came after the main thread's read in one run, and before it in the next. The rerun's read saw the
present, so both branches of an `if` counted. The same happened with one thread to a worker that 0.3.0 had begun.

**Cause.** Since the fix of rerun-reads-from-before-its-step, every step moved every later read, and in 0.3.0 none did.

**Fix.** A step moves only its own caller's reads, and only those of its object unless it waits. [Steps and reads](../steps-and-reads.md) has the rule
and its costs.

**Cost.** If the result of a step that does not wait tells a worker that another object is ready, and its rerun skips an earlier read of
that object, the rerun gets the earlier result, as in 0.3.0. So does a rerun that skips a read before another thread's step.

**Tests.** `ReadsAroundStepsTest.anotherThreadsStepMayComeAnywhere`, `test_a_rerun_keeps_its_reads_wherever_another_job_makes_its_step`, and
the trace "a step that does not wait leaves the reads of other objects in their places".

**What is left.** Jobs that share a thread, or that all run in Java's pools or callbacks, pass for one caller. One run reads and then steps, and the next steps and
then reads: that is one read if a job was early, and two if the rerun skipped the first. `ReadsAroundStepsTest.aPoolsStepMayOvertakeAnotherJobsRead` is expected to fail.
