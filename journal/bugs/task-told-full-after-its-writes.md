# A worker was told FULL although its writes were made

**Found by** the independent test of earlier suspicions.

**How it showed.** In a namespace with a quota, `run` ended with `FULL` as not having happened, and the writes of the task that it was
finishing were there.

**Cause.** `finish` also claims the next task, and the node passed that claim's refusal on as the answer to `finish`.

**Fix.** A finish whose claim is refused, for any reason, returns no tasks, and the worker hears the reason from its own claim. That alone
would leave `run` ending with `FULL` just after a task that counted. So a claim that follows a finish is the method `grant-next`, which a
full node allows, as its lease replaces one that has ended. The worker is then refused when it has writes that do not fit.

A `finish` that is sent again can also find the room taken by its own first copy. So before a node answers `FULL`, it asks the set whether
the task is won. A first copy that a frozen node commits after that still counts, once, though its worker was told `FULL`.
That is open: a batch names its tasks but not its workers, so the set cannot rule out one worker's earlier copies.
`StagedRoomStoriesTest.aFinishThatIsToldFullIsNeverCommittedByAnEarlierCopy` is expected to fail.

**Cost.** One more round trip before a waiting worker hears of an abort.

**Tests.** `StagedRoomStoriesTest.aFinishThatIsSentAgainIsNotRefusedForTheRoomThatItsFirstCopyTook`,
`TaskStoriesTest.aFinishIsNotToldThatItsClaimWasRefused` and `StagingTest.aFullNodeGivesAWorkerItsNextTask`.

**Case.** `leads/task-told-full-after-its-writes`.
