# A faithful job is refused in a rerun once one of its tries is killed

**Found by** the tester of named workers' state, in the case `x-state-faithful-job-is-refused-after-a-killed-try`. It came with d225f0b3e, which ended a double count.

**How it shows.** A pickled job always releases its first keyed item, and confirms the next. In the worker's rerun a try is killed just after the release. The later tries and the parent get `SUPERSEDED`.

**Cause.** The dead try's note is unsigned, so the retry passes that attempt. Its first `receive` gets the confirmed item, and releases it.

**Open, with no code tried.** To sign the note at once, if the item came from the record of a release, would trap another job for ever. That one receives once, its first try failed and released, and its retry confirmed.
It leaves the same records. In its rerun the first try again receives, releases and ends, and the retry must pass that attempt, where the faithful job's must repeat it.
So a fix needs the record to say whether the try that released went on. Java and the nodes share that record's form.

**Test.** `test_a_rerun_can_retry_a_job_that_died_just_after_a_recorded_release` in `python/tests/test_retried_jobs.py` is expected to fail.
