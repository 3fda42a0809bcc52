# The previous release started on a folder that it could not replay

**Found by** the author of the first gate, by reading (A9).

**How it showed.** A node that was never pinned, such as a refilled one, crashed just after its first entries of the new version. The previous release then stopped at such an entry, instead of refusing the folder.

**Cause.** `raiseFormat` only noted the wish, and the next flush wrote its entries before it rolled the log.

**Fix.** It submits the writes so far and the roll at once. The writer keeps its jobs in order, so no packet need be dropped, as had been feared.

**Cost.** None: the roll is the same one.

**Test.** `PinTest.thePreviousReleaseRefusesAFolderThatHoldsAWriteFromAfterTheRaise` crashes at every step.
