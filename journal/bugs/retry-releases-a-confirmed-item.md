# A job's retry releases an item that its dead first try confirmed, and the item counts twice

**Found by** the tester of named workers' state, in the case `x-state-retried-job-counts-a-confirmed-item-twice`. Release 0.5.0 does the same.

**How it showed.** One try confirmed an item, counted it and was killed. The retry's block raised, and the job reported the release. The next round used the key again, got the same item and counted it.

**Cause.** The parent excused the retry's note, since another try of this run owned the confirm. That assumes that the parent uses the winner's result.

**Built and rejected.** The original no longer excused the release of the very item that was confirmed. It got `SUPERSEDED`, and counted the item once after `resume`.
That broke `test_a_rerun_goes_on_if_another_try_of_its_job_has_confirmed_the_item`, where one try confirms, the other releases, and the original uses the first one's result.
It also left most of the bug. A fork or a copy must excuse that note, or no third try could succeed, and it removes the note. So the item still counted twice if any job made a step before the original's next call.

**Open.** The tries make the same calls whichever one's result the original uses. To be safe, every worker would have to be refused once any try of a job has lost, even if its pool only duplicated a slow job or retried until a try confirmed.

**Test.** `test_an_item_counts_once_if_its_try_died_and_the_retry_released_it` in `python/tests/test_retried_jobs.py` is expected to fail.
