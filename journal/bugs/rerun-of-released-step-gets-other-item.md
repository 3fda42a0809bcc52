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

## In a fork or a pickled copy

Only the copy knew of its item, so the original went on without recording it. A copy now leaves a note before its `release` returns, in a map that belongs to
the run (`release_notes.py`). The original and its copies read the map before each recorded call, and record what they find as their own.

To record the item at once would have given a retried job its released item for ever. The notes [now stay](copies-count-attempts-apart.md).

**Cost.** One more read before each recorded call, which needs the map's group, once the client has been pickled. Forks share a byte of memory, so they pay only
after one has left a note. A note stays until the namespace goes. On a full node such a `release` takes effect, but gets `NO_ROOM`.

**Tests.** `test_every_run_gets_the_item_that_a_step_released` and the one after it.

## Before a checkpoint: no fix exists

Take a first run that receives `x` under a key, releases it, saves a checkpoint, and receives `y` under the same key. One program's rerun resumes and goes on
after the checkpoint, and must get `y`. Another's resumes, ignores the state and starts again, and must get `x`. Both find the same cluster, and both call
`resume` and then the same `receive`. No client or node can give them different answers, and the first is what the manual promises.

A second look found the proof sound, and tried the two ways round it. A refusal is an answer too, so it would stop the first program for ever. A checkpoint could start
each key's attempts again, so that every run gets `x` after it, but then a loop that saves after each failed try never gets a new item. The second program also breaks the
rule that a run goes on from just after its checkpoint. It gets exactly what its first run would have got, had that made the same call after the checkpoint.

`test_a_key_that_is_used_again_keeps_its_attempts_across_a_checkpoint` is the first program. The second is expected to fail, as
`test_every_run_gets_the_item_that_a_step_released[before a checkpoint]`.
