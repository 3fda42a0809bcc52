# A checkpoint with no room passes an item that a twin has confirmed

**Found by** `test_generated_reruns.py`, in which a faithful twin got `DIVERGED` once. The failing program did so in 17 of 1,105 repeats.

**How it showed.** A run's `confirm` got `LEASE_LOST`, since its twin had confirmed another item there. It saved a checkpoint and received again, under the next number. One of the two runs then diverged.

**Cause.** To record the lost item would have got `SUPERSEDED`. But that call got `NO_ROOM`, and since e0afa5f46 a checkpoint then passes the item's number, or its step's attempt.

**Fix, in both clients.** The item keeps the record that its `confirm` found, and the checkpoint judges that before it passes. The Python program then passed 790 of 790 repeats.

**Still open.** A run that released its item, or whose lease ran out, has not seen the twin's record, and the twin may also confirm just before the checkpoint is stored.
To refuse every such checkpoint would leave a worker no way to make room.

**A read of the record was not added.** By reading, a node already looks for a named call's record before it answers `NO_ROOM`, so a second look leaves the same race with the twin's confirm.
It would help only if the record is too large for the node to read, or if another step's item was refused first. The tests inject `NO_ROOM` in the client.

**Tests.** In `python/tests/test_passed_items.py`, `test_a_checkpoint_does_not_pass_an_item_that_was_lost_to_a_twins` passes, and the test of a released item is expected to fail.
Both clients run two published traces of the fixed case, which Java failed before.
