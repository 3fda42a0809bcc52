# A namespace's restore silently reset the fields of deployed types

**Found by** a new independent test of the operator's tools.

**How it showed.** A deploy with `--drop-fields` renamed a field by mistake. The operator deployed the first jar again, and restored the namespace. That succeeded, and an object read 0 where the backup had 42.

**Cause.** On the backup's own cluster any later version of a type was accepted, and the type's history then said that the stored field had been dropped.

**Fix.** The command compares the backup's version with the deployed one and its history. If any field would be lost, it names the fields and advises a whole restore, which brings the backup's own types.
It cannot be served in place, since the history belongs to the type and also holds for the live objects.

**Test.** `BackupIT.aNamespaceDoesNotTakeAnotherClustersTypeOfTheSameNameForItsOwn`.
