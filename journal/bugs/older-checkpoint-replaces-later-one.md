# A slow run's checkpoint replaced a later one

**Found by** the independent test of the clients, in its case `clients/older-checkpoint-replaces-later-one`.

**How it showed.** Two runs of one worker overlapped, and made only steps or loops over tasks. The one that was ahead saved at tree 80. The other then
saved at 10, 20 and 30, each of which replaced it. `resume` gave 30, and the run that was ahead got `SUPERSEDED`.

**Cause.** Checkpoints were ordered by the next call's number, and then by how many their run had saved there. Steps and loops use no number.

This order was later [replaced by one rule](late-twin-puts-checkpoint-back.md), since it could still be wrong.

**Fix.** Between those two comes the count of the checkpoint's keys, which grows with every step, finished loop and released item. The serial begins
again whenever that count changes, so two runs that save at one place agree. A store that gets `EXPIRED` is sent again with its serial, and the
simulator no longer excuses that answer. Older log entries keep their order, by `LogRules.ordersCheckpointsByKeys`.

**Limits.** Within one loop over tasks the runs do different tasks, so neither is ahead, and the serial decides. Steps that are made while an item is
held are not counted, since they depend on the item. So runs whose concurrent jobs hold items are ordered only roughly, until their next numbered
call.

**Tests.** `RerunStoriesTest.aSlowRunCannotReplaceALaterCheckpointHoweverOftenItSaves`, and the trace of an expired checkpoint.

**Python's client** has the same fix, shown by `test_a_slow_runs_checkpoint_does_not_replace_a_later_one` and `test_a_checkpoint_whose_call_has_expired_is_sent_again_with_its_serial` in `python/tests/test_places.py`.
