# A job that was tried twice got its whole worker `SUPERSEDED`

**Found by** the independent test of the last fixes, as `job-run-twice-supersedes-its-worker`. It came with the [refusal of twins that are out of step](twins-that-release-count-an-item-twice.md), and was never released.

**How it showed.** A pool ran one pickled job twice at once. One try confirmed its keyed item, and the other released its own. Every later call of the worker and of its other jobs got `SUPERSEDED`, although it had one run.

**Cause.** Whoever goes on first records a copy's released item from its note. The record in the way was the other try's, but nothing told it from a twin's.

**Rejected.** To drop such a note, as before, is wrong if the record is a twin's: the worker goes on with its copy's answer, and its checkpoint passes the item that the twin confirmed.

**Fix.** Before a run that has forks or copies makes the record of a keyed `receive`, it enters the key, the attempt and the lease in a map of its own. A reader of a note looks there only if it meets another record.
If the run made that itself, it stands, and only the try that lost is refused. An entry that finds no room is left out, which can only cause a refusal.

**Cost.** In such a run, each keyed `receive` takes one more write, whose small entry stays until the namespace goes. If the worker uses the losing try's result, a rerun still gets the winner's, as with any job that is tried twice.

**Test.** `test_a_job_that_is_tried_twice_is_no_twin_of_its_worker` in `python/tests/test_twins.py`. The tests before it, "in a copy", show that a twin's record is still refused.
