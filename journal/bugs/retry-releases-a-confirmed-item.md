# A job's retry releases an item that its dead first try confirmed, and the item counts twice

**Found by** the tester of named workers' state, in the case `x-state-retried-job-counts-a-confirmed-item-twice`. Release 0.5.0 does the same.

**How it showed.** One try confirmed an item, counted it and was killed. The retry's block raised, and the job reported the release. The next round used the key again, got the same item and counted it.

**Cause.** The parent excused the retry's note, since another try of this run owned the confirm. That assumes that the parent uses the winner's result.

**Built and rejected.** The original no longer excused the release of the very item that was confirmed. It got `SUPERSEDED`, and counted the item once after `resume`.
That broke `test_a_rerun_goes_on_if_another_try_of_its_job_has_confirmed_the_item`, where one try confirms, the other releases, and the original uses the first one's result.
It also left most of the bug. A fork or a copy must excuse that note, or no third try could succeed, and it removes the note. So the item still counted twice if any job made a step before the original's next call.

**Fix, for a retry that follows the confirm.** The order tells those two cases apart. A try that receives an item which another try has confirmed marks that confirm as received again, and the next confirm removes the mark.
While it stands, forks and copies leave the note alone, so a third try can succeed. If the original finds it, the whole run gets `SUPERSEDED` until it resumes.

**Cost.** A fork's or copy's keyed `receive` of a confirmed item takes one or two more calls. The original must also resume if it makes a call before a third try has confirmed,
or if a duplicate of a job received the item after the confirm and then released it. The manual already refuses a run that releases an item which it has confirmed.

**Open, with no fix left to try.** Two cases make the very calls of a sound program. If the retry received its item before the other try confirmed, it looks like the slow duplicate of a job whose first try's result is used.
If the original makes no call before the key's next job, that job looks like a third try, since a pool may pickle the client anew for each. By reading, a mark that finds no room is also missed.

**Tests.** In `python/tests/test_retried_jobs.py`, `test_an_item_counts_once_if_its_try_died_and_the_retry_released_it` and the test after it pass. The one in which the original makes no call is expected to fail.

**What the last tester found, all open with no fix tried.** A full quota keeps the mark from being set, so the item still counts twice (`y-state-retry-over-quota-counts-twice`), or from being cleared, so a good retry gets the parent `SUPERSEDED` (`y-state-good-retry-over-quota-supersedes-parent`). So does a failed late duplicate (`y-state-failed-duplicate-supersedes-parent`). The fix stays, since a silent double count is worse than those refusals. These cases share the README's rows, and have no tests of their own.
