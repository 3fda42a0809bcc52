# A fork whose try has lost refuses all later jobs

**Found by** the tester of the fixes to named workers, in the case `v-last-forked-pool-process-stays-superseded`. It came with 876d8aef5, which ended a change that was made twice.

**How it showed.** A pool's forks used the named client that they had inherited. After two tries of one job had overlapped, the process of the losing try failed five of six other jobs with `SUPERSEDED`.

**Cause.** The losing try must not go on. A pickled client begins afresh with each job, but a fork cannot tell where a job ends.

**Open.** A losing try that catches the error and makes a step under another key makes the very calls of a next job. The first must be refused, since that step may hold the wrong item and would be recorded for both tries.
So no rule in the fork can serve both, and a fix needs a way for the program to say where a job begins, which passing the client as an argument is. To refuse only once would let a try that catches the error go on with the wrong item. To refuse only calls under that key would let it make its other steps. The old bug was worse, so its fix stays.

**Another way in.** The tester of named workers' state found that tries need not overlap (`x-state-fork-is-refused-for-good-after-a-failed-try`). Since d225f0b3e a try also loses if it releases an item that an earlier one has confirmed.
Its fork's next job is refused for the same reason, and that stays, so the case still fails at its first later job.

**Fixed: the refusal outlasted `resume`.** A third try had removed the loser's note, so the parent saw nothing to forgive, and left no note of its resume. Whoever removes another's note now leaves a mark among the owners of records, which `resume` reads.
To leave a note at every `resume` was rejected, since it would need room, and every later call lists the notes. If the mark finds no room, the fork stays refused. A fork that lost to a recorded release before the last checkpoint leaves no mark either.

**Tests.** `test_a_fork_whose_try_has_lost_can_do_other_jobs` is expected to fail. `test_a_resume_forgives_a_fork_whose_failed_try_was_made_good` passes.

**That fix is undone.** With its mark, `resume` over a quota got `NO_ROOM` for good (`y-state-resume-has-no-room-after-a-retried-job`). Both tests are now expected to fail.
