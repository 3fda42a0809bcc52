# A job's retry passed an item that an earlier try had gone on without

**Found by** the testers' program of interleaved tries, while the fixes for items that were counted twice were checked. The code before those fixes did the same.

**How it showed.** A pickled job released one item under a key, received another under it, and released that too. Another try from the same pickle got the second item at its first `receive`, with no error.

**Cause.** The first attempt's note was signed by the job, so the retry left it to be repeated. The second's was not, so the retry recorded it, and counted every attempt up to that one as spent.

**Fix.** A try reads no later note of a key until it has repeated the attempts that its job has signed.

**Test.** `test_a_retry_repeats_a_recorded_release_although_the_last_try_died_of_a_later_item` in `python/tests/test_retried_jobs.py`.

**Still open.** A try that finds another's unsigned note takes that one for dead, records its item, and receives at the next attempt. That is right for a retry, but the other try may be alive and go on too.
In 400 interleavings, finished tries had different items in 7 before the fix and in 1 after it. No fix has been tried for this. `test_two_tries_that_both_go_on_have_got_the_same_item` is expected to fail.
