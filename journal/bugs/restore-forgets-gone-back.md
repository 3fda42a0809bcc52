# A restore reopened a namespace that had gone back in time

**Found by** the independent test of the operator's tools (`upkeep/restore-forgets-gone-back`).

**How it showed.** After a restore, a closed namespace's counter gave its indices again. `salvage` had said that no acknowledged call was missing.

**Cause.** The mark was in the backup, but `Unpacker` made no piece of it, and `Salvage` never looked at it.

**Fix.** The mark is a piece for every group, in case the sweep had not ended, and a closed namespace's data is loaded like any other. Backups of 0.5.0 have the mark too. `salvage` reports such namespaces, and withholds its all-clear.

**Tests.** `RestoreTest.aNamespaceThatWentBackInTimeStaysClosedAndKeepsItsData` and `EraStoriesTest.aSalvageReportsANamespaceThatHasGoneBack`.
