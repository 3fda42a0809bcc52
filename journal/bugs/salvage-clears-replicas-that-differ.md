# `salvage` gave its all-clear to replicas that differed

**Found by** the independent test of the fix for [dropped merges](combined-min-of-zeros-is-lost.md).

**How it showed.** Replicas of 0.5.0 differed in their snapshots. `salvage` took the first, said that nothing was missing, and undid 18 of 18 acknowledged writes.

**Cause.** It never compared copies that were equally recent.

**Fix.** Sound copies whose logs end alike must have equal digests, or the group is reported as disputed. Keys in doubt are gathered from every copy.
Copies whose logs end at different entries were compared only [later](salvage-clears-differing-copies-of-unequal-length.md).

**Cost.** Each copy is encoded once more.

**Tests.** `InheritedDifferenceTest.aSalvageOfSuchFoldersGivesNoAllClear`.
