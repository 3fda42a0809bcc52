# Two batches waited for each other until one was given up

**Found by** trying variants of the core's tests after [their fix](waiting-pieces-keep-their-group-busy.md). Release 0.5.0 had such waits only for new keys.

**How it showed.** Attempts that merged into the same keys and set them to text each staged some pieces, and waited for the other's. Only a timer of 2 s ended that, and the loser's home went on staging.

**Cause.** Any batch could wait for any other while it held pieces.

**Fix.** A batch waits only for lower ids, so there is no cycle, in one map or across groups. One that meets a higher id gets `CONFLICT`. Its home discards it, pauses for four times as long as the try took
(20 ms to 2 s), and sends its workers back unless their tasks have been won. The pause lets the waiting rival's next copy find the keys free. The new batch has a new id, since a late discard names no ticket.
A wave that must give way falls back to batches. Contesting is now only for dead homes: it takes a rival that has staged nothing in the map for 10 s, so a large batch is no longer given up for being slow.

On real nodes, twelve workers did 120 tasks that clash in three maps in 27 s, with a node paused for 3 s. Before, they had done 48 after 150 s.

**Cost.** Workers whose batch gives way send their writes again. A dead home's clashing batch is given up after 10 s, where half took 2 s.

**Tests.** `ShapeStoriesTest.twoBatchesThatEachHoldAKeyOfTheOtherDoNotWaitForEachOther`, and in `PieceShapesTest`, `twoBatchesDoNotWaitForEachOther` and `aRivalThatIsStillStagingIsNotContested`.
`ofTwoBatchesThatRaceForNewKeysOnlyOneWrites` proved its race by a second without an answer, which was this bug. It now requires that a worker was sent back.
