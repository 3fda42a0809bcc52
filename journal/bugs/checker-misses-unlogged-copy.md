# The simulator's checker missed a copy that was never logged

**Found by** the simulator's seed 1200022837, at a1312c3cf. The fault was the checker's, not the product's.

**How it showed.** A take ended with `DELETED` though the queue had held items, and the checker saw no sign that it had asked again.

**Cause.** Its grant was made, its home was cut off, and the queue was deleted. The request was later sent again, and the primary answered from the record without logging the copy. `Receives` knew only of copies that a client sent or a replica applied.

**Fix.** A copy that is answered from its record counts too. The same trace, with the same hash, then passes.

**Test.** `HistoryTest.soDoesACopyThatIsAnsweredFromItsRecord`, which also requires that a take with no copy still fails the check.
