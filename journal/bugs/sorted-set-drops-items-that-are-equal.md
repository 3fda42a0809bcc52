# A sorted set lost items that only its order told apart

**Found by** the independent test of the core, as the case `sorted-set-drops-items-that-are-equal`. 0.5.0 has it too.

**How it showed.** Five confirmed adds of records that were equal by their id left two, or locked the object.

**Cause.** The items went through a `LinkedHashSet` before they were sorted, and repeats were excused in any record with a generic component.

**Fix.** They go straight into their order. Records that were stored as different ones are never folded, so a deploy that takes the order away does not fit.
Such a set is refused as an argument or result, since it would arrive as a plain one.

**Test.** `LikePlainObjectTest.whatTheManualAllowsIsKept`, `NewVersionTest.aSetThatLosesItsOrderDoesNotFoldRecordsThatAreEqual` and `ConversionTest.aSortedSetThatWouldArriveWithFewerItemsIsRefused`.
