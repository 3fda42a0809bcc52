# Closing forgot a named acquire that had found no room

**Found by** the simulator, in seed 400014044 on d3cae1ed.

**How it showed.** A named worker's `acquire` got `NO_ROOM`, and its `close` did not throw. Yet the worker held both permits for good.

**Cause.** `NO_ROOM` is not recorded, so it binds only the copy that got it. The relay had sent two, and the first came last and found room.
Both clients withdrew only the takes and acquires whose callers had given up.

**Fix.** They also withdraw those that last got `NO_ROOM`, unless a checkpoint has given them up. If a copy has been served, `close` says so, and a rerun gets what it took.

**What failed.** The independent test of the fixes to recovery and closing found three faults in the first version.

- Every withdrawal was recorded, so workers with 1,000 refused steps each passed their quota and at last exhausted a heap. A named withdrawal that makes a new record now needs room.
- Its record counted as going past its position, so a rerun's earlier checkpoint wedged the worker with `EXPIRED`. It no longer counts.
- After a `resume` and a checkpoint, Python still asked after the refused call, and `close` raised.

**What is left.** While there is still no room, the withdrawal only shows that no copy has run. One that is delayed until after the `close`, and finds room then, runs.
Nothing can bind it without a record.

**Cost.** Such a `close` makes a call for each, and throws if it gets no answer in 2 s. On a full node, `close` also throws for a given-up named take that has yet to reach its group.

**Tests.** `ClosingTest.anAcquireThatFoundNoRoomIsWithdrawnSinceAnotherCopyMayFindSome`, and `test_closing_asks_after_an_acquire_that_found_no_room` in Python. The three faults are in
`WithdrawalsTest.withoutRoomANamedWithdrawalEndsAWaitButMakesNoNewRecord`, `FencesTest.withdrawingACallThatNeverRanDoesNotGoPastACheckpointInItsPlace` and `test_closing_is_clean_after_calls_that_never_found_room`.
