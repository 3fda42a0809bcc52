# A passing disk error at a start kept a node down

**Found by** the second independent test of the operator's tools.

**How it showed.** An I/O error from opening a log file gave the status 2, which systemd does not restart.

**Cause.** Every error of the file system but a full disk was taken for a wrong setting.

**Fix.** The list is turned round: only the errors that a wrong path or owner gives exit with 2.

**Test.** `DataFolderTest`.
