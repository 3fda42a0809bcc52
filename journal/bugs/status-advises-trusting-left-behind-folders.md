# `status` advised trusting folders that were left behind

**Found by** the independent test of the identity fixes.

**How it showed.** The originals of two moved nodes were started, and rightly waited. `status` said that `trust-disk` loses nothing "if no folder was put back
from a copy". None was, and after the command a counter that had reached 10 gave 2.

**Cause.** `Diagnosis` stated the condition in three ways, and two of them left out moves.

**Fix.** All three share one wording, which names copies, snapshots and folders left behind in a move. It costs nothing.

**Test.** `ClusterHealthTest.adviceToTrustADiskRulesOutFoldersThatWereLeftBehind`.
