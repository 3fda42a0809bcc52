# A worker was told FULL although its writes were made

**Found by** the independent test of earlier suspicions.

**How it showed.** In a namespace with a quota, `run` ended with `FULL` as not having happened, and the writes of the task that it was
finishing were there.

**Cause.** `finish` also claims the next task, and the node passed that claim's refusal on as the answer to `finish`.

**Fix.** A finish whose claim is refused, for any reason, returns no tasks, and the worker hears the reason from its own claim. That alone
would leave `run` ending with `FULL` just after a task that counted. So a claim that follows a finish is the method `grant-next`, which a
full node allows, as its lease replaces one that has ended. The worker is then refused when it has writes that do not fit.

A `finish` that is sent again can also find the room taken by its own first copy. So before a node answers `FULL`, it asks the set whether
the task is won. A first copy that a frozen node commits after that still counts, once. So a `finish` with the flag `RETRY` is refused with
`NO_ROOM`, an unknown outcome, which both clients report under the name `FULL`. While a node only waits for room it answers `NOT_SENT`, which sets
no flag, so a refusal with no fault behind it is still "did not happen".

**What else was considered.** The set could bar the refused call's other copies. Every batch would then have to name its members' calls, and a
full node would have to remember each refusal for as long as a frozen node might wake.

**Cost.** One more round trip before a waiting worker hears of an abort. A worker whose batch was sent again because a rival had beaten part
of it also gets an unknown outcome, though nothing of it can count.

**Tests.** `StagedRoomStoriesTest.aFinishThatIsSentAgainIsNotRefusedForTheRoomThatItsFirstCopyTook`,
`aWorkerWhoseEarlierCopyMayYetCountIsNotToldThatItsTaskDidNot`, `aWorkerWhoseEveryCopyFoundNoRoomIsToldThatItsTaskDidNotCount`,
Python's `test_no_room_for_a_finish_that_was_sent_before_is_an_unknown_outcome`,
`TaskStoriesTest.aFinishIsNotToldThatItsClaimWasRefused` and `StagingTest.aFullNodeGivesAWorkerItsNextTask`.

**Case.** `leads/task-told-full-after-its-writes`.
