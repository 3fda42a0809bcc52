# A slow last call withheld the results of its batch

**Found by** the independent test of the executor (`executor/last-call-of-batch-holds-results`).

**How it showed.** Between 6 and 243 finished calls had no result for as long as the last call of their batch ran. If that call waited for something that the driver does with those results, the run hung.

**Cause.** The watch cut a batch short only while it had calls that had not begun.

**Fix.** It also does while the batch has outcomes that have not been sent.

**Cost.** Such a batch makes one more call on the cluster. That was not timed.

**Test.** `test_a_long_call_that_is_the_last_of_its_batch_holds_up_no_result` in `test_run_batches.py`.
