# The step after a sync asked for deletions too often, or too late

**Found by** reading `LogWriter.syncFrame`, which runs again after a full disk.

**What was suspected.** It might ask twice for an obsolete file's deletion. It did, once for every try. That was harmless: such names hold a random salt and never recur, and deleting a missing file does nothing.

**What the test found besides.** A flush's files were handed over only after its other duties, one of which writes the second copy of the node's identity. If that found no room, the flush kept its
old snapshot, which may have held just the room that it waited for. It takes a node's first record of some kind and a new snapshot in one flush, on a full disk.

**Fix.** Straight after the sync, the frame's obsolete files are handed over and forgotten.

**Test.** `RepeatedSyncTest` failed both ways: with three deletions, and with none.
