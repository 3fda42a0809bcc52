# Salvage called a damaged folder an old copy, and missed the old copy that it could have exposed

**Found by** the independent test of the operator's tools, which saw the false remark. Both effects were reproduced in the simulator.

**How it showed.** A current folder's oldest log file was unreadable, and `salvage` said that the folder was an old copy. If that folder
was the only one to know that another was old, `salvage` counted the old one as a witness, and said that no call was missing.

**Cause.** Folders were compared by the records of their latest whole state. A log that has lost its beginning has no whole state, so the
folder seemed to know nothing of itself or its peers, although every log file begins with those records.

**Fix.** The comparison uses the latest readable records. A folder whose log has gaps is reported as damaged and never as old, since its
records need not show how far it had got.

**Cost.** If a node's current folder is given together with a damaged old copy of it, that node no longer counts as a witness.

**Tests.** `SalvageStoriesTest.aCurrentFolderWhoseLogHasLostItsBeginningIsDamagedButNotOld` and `suchAFolderStillShowsThatAnotherIsOld`.
