# A rerun got another item for a step whose item had been released

**Found by** the independent test of the same mistakes elsewhere, in its case `kin/rerun-of-released-step-gets-other-item`.

**How it showed.** A worker received an item under a step key, released it and went on. Its rerun got another item there, or waited for ever. The same
happened when the receive was numbered and only steps followed it.

**Cause.** Only a numbered receive recorded an item that was not confirmed, and only when a numbered call or a checkpoint followed.

**Fix.** Every such item is recorded before the run's next step, numbered call or checkpoint. It is not recorded at once, or a worker that died of an
item would get it in every rerun. The record spends an attempt of the key, whose next use goes under a name with that count. Checkpoints hold the
counts.

**Cost.** Each item that is released under a key takes one more call and a record, which is never freed, and eight bytes in each later checkpoint.

**Tests.** `ReceivingRerunsTest` draws programs whose concurrent jobs confirm, release and lose items, and runs each under five schedules with
checkpoints at different places. `RerunStoriesTest.aRerunGetsTheItemThatItsFirstRunReleased` goes on with a step as well as with a numbered call.

**Python's client** has the same fix, shown by `test_a_rerun_gets_a_released_item_that_only_a_step_followed` and `test_every_schedule_of_concurrent_jobs_gets_the_original_results` in `python/tests/test_places.py`.
