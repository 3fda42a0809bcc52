# A namespace's restore was refused for another's large item

**Found by** the independent test of the operator's tools: `keeper/restore-refused-for-others-large-item`.

**How it showed.** A namespace with one counter was refused, since another namespace in the backup had an item of 30 MB.

**Cause.** The command passed on the largest item of the whole backup.

**Fix.** `SnapshotSummary` notes the largest item of each namespace.

**Test.** `RestoreTest.theLargestItemIsKnownForEachNamespace`.
