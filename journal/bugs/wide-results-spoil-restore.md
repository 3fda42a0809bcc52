# Recorded sums made a twin refuse a backup

**Found by** the independent test of the fixes to room and deployed types, as the case `wide-results-spoil-restore`.

**How it showed.** Named workers removed sums of 4 MB whose results were 32 MB. An identical cluster refused their backup at 84% of
its room, or at 56% if the sums held bytes and a few negative numbers.

**Cause.** `Unpacker` widened each sum and sent slices of the result. The partial result took up to eight times the sum's room,
and `NarrowForm` could not always find as small a form again.

**Fix.** The slices hold the sum's saved pieces, and `PieceLoader` reads the sum from them after the last.

**Cost.** None is known.

**Tests.** `LongRecordsTest.aRemovedSumNeverTakesMoreRoomInARestoreThanItDid`.
