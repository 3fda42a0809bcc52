# A job's retry passed an item that an earlier try had gone on without

**Found by** the testers' program of interleaved tries, while the fixes for items that were counted twice were checked. The code before those fixes did the same.

**How it showed.** A pickled job released one item under a key, received another under it, and released that too. Another try from the same pickle got the second item at its first `receive`, with no error.

**Cause.** The first attempt's note was signed by the job, so the retry left it to be repeated. The second's was not, so the retry recorded it, and counted every attempt up to that one as spent.

**Fix.** A try reads no later note of a key until it has repeated the attempts that its job has signed.

**Test.** `test_a_retry_repeats_a_recorded_release_although_the_last_try_died_of_a_later_item` in `python/tests/test_retried_jobs.py`.

**Still open.** A try that finds another's unsigned note takes that one for dead, records its item, and receives at the next attempt. That is right for a retry, but the other try may be alive and go on too.
In 400 interleavings, finished tries had different items in 7 before the fix and in 1 after it. `test_two_tries_that_both_go_on_have_got_the_same_item` is expected to fail.

**Built and rejected.** Each job decided once, by a `put-if-absent` for each key and attempt, whether it passes an unsigned note or repeats it. A try that had been taken for dead got `SUPERSEDED`, and one that came too late to pass the note repeated it.
That made the test pass. In 200 fixed interleavings no tries differed and no retry was refused, against 1 and 28 without it, and 380 random ones showed no fault either.
But it refused `test_copies_that_a_pool_keeps_from_one_pickle_can_share_a_key`, a program with no fault and no retry, in which a pool's processes keep their copies from job to job.

**Why no rule serves both.** In both programs two copies come from one pickle. The first releases a keyed item, the second receives under that key, and the first makes a step under another key.
The second must receive afresh, since the first may be dead, or may have ended its job. So only the first one's step can be refused, and the manual promises the pool that it is not.
Nor would that be enough, since a try that returns its item's value and makes no further call cannot be refused at all. A fix needs a way for a program to say where a job begins and ends.
