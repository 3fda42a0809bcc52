# A new `compareTo` dropped items of a sorted set

**Found by** the independent test of the operator's tools, as the case `new-compareto-folds-sorted-set`.

**How it showed.** A `TreeSet` inside a map lost one of two items that tied in the new version's order.

**Cause.** Only a field's own set was checked for ties, and the history knows nothing of methods.

**Fix.** Any other sorted set does not fit while two items that differ tie, so the object's calls fail and nothing is lost.

**Test.** `NewVersionTest.aNewOrderDoesNotFoldASortedSet`.
