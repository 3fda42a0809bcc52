# A map that 0.5.0 made a record was still blanked, even by the changelog's remedy

**Found by** the independent test of the operator's tools, as the case `changelogs-remedy-blanks-records`.

**How it showed.** After the upgrade the record's components were null, and the object's next change stored that. Deploying maps and then records, as the changelog advised, blanked them again.

**Cause.** The history of 0.5.0 calls those components new, and a new component starts empty.

**Fix.** A stored value all of whose keys are noted as new, with no earlier note beside them, was a map. One with further keys cannot be told from a record
whose component was dropped and added again, so it keeps its values once a version has declared a map there.

**Tests.** `NewVersionTest.aMapThat050MadeARecordKeepsItsValues` and `oneWithOtherKeysKeepsThemOnceItHasBeenAMapAgain`.
