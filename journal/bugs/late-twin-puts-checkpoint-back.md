# A late twin whose step fell outside a loop replaced a later checkpoint

**Found by** the independent test of named workers, as `late-twin-puts-checkpoint-back`.

**How it showed.** A twin's first checkpoint replaced another run's third. If it replaced an equal one from which a rerun had gone on, all later runs got `DIVERGED`.

**Cause.** Checkpoints at one number were ordered by their keys outside loops, which depend on timing. And a resumed run did not record the keys of its context.

**Fix.** A key that the other run has inside a loop puts neither ahead (`CheckpointPlace`). It began a new serial in one run only, so a serial now also counts
all checkpoints at its number, and that count breaks such a tie. A run that resumes with keys records them before its first numbered call.

**Cost.** One more step after such a resume. With no room the run goes on without it, or it could never reach the checkpoint that makes room.
In such a tie, the run that has saved more often wins, even if it saves by the clock.

**Tests.** Those that begin with `aLateTwin` in `RerunStoriesTest`, and with `test_a_late_twin` in `python/tests/test_places.py`.

## Still open

If the run that is ahead has not yet made the other thread's step at all, the late twin has more keys, and wins. To the node this looks just like a slow run that
saved often, and a quick one that saved once, where the run with more keys must win.
`test_a_late_twin_cannot_replace_a_checkpoint_that_came_before_another_threads_step` is expected to fail.
