# Salvage silently dropped a namespace that had once been restored

**Found by** the independent test of suspected losses: `suspects/salvage-drops-restored-namespace`.

**How it showed.** One group's only copy was from during `restore --namespace`. The whole namespace was gone from the salvage, and the report did not name it.

**Cause.** A namespace is sealed both while it is dropped and while it is restored, and `Reconciliation` took every seal for a drop.

**Fix.** The group's gate tells the two apart. Such a copy gives up its own part of the namespace, since some of its objects are only half there, and the report names the namespace and the groups.
The report also names each namespace that salvage does drop. If the directory's copy still has the provisional name, which would expire within six hours, the namespace gets a lasting one.

**Tests.** `SalvageStoriesTest.aCopyFromWhileANamespaceWasBeingRestoredDoesNotDropIt`, and `aDirectoryFromBeforeNeverHandsOutAGenerationAgain` for the report.
