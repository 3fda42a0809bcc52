# Salvage gave its all-clear although the end of a log had rotted

**Found by** the second independent test of the operator's tools.

**How it showed.** One node was down, one disk was lost, and the last block of the third log read as zeros. A counter that had been
acknowledged at 207 was restored at 189, and `salvage` said that no acknowledged call was missing.

**Cause.** `SalvageReader` scanned without the mark, so it took the broken frame for a torn write.

**Fix.** It reads the mark if the machine has it. A log that ends short of the mark, or in a broken frame that no mark clears, is
named as damaged and is no witness. A frame counts as begun even if its header was cut at the end of a sector.

**What is left.** Without a mark, a log that lost its end exactly between two frames looks whole. Nothing in the folder tells that from a crash.

**Cost.** After a power cut, a write that really was torn makes the verdict "may be missing".

**Test.** `DamageTest.salvageTrustsNoLogThatHasLostItsEnd`.
