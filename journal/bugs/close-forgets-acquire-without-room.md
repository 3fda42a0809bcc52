# Closing forgot a named acquire that had found no room

**Found by** the simulator, in seed 400014044 on d3cae1ed.

**How it showed.** A named worker's `acquire` got `NO_ROOM`, and its `close` did not throw. Yet the worker held both permits for good.

**Cause.** `NO_ROOM` is not recorded, so it binds only the copy that got it. The relay had sent two, and the first came last and found room.
Both clients withdrew only the takes and acquires whose callers had given up.

**Fix.** They also withdraw those that last got `NO_ROOM`, unless a checkpoint has given them up. If a copy has been served, `close` says so, and a rerun gets what it took.

**Cost.** Such a `close` makes a call for each, and throws if it gets no answer in 2 s. Each withdrawal leaves a small record on a node that may be full.

**Tests.** `ClosingTest.anAcquireThatFoundNoRoomIsWithdrawnSinceAnotherCopyMayFindSome`, and `test_closing_asks_after_an_acquire_that_found_no_room` in Python.
