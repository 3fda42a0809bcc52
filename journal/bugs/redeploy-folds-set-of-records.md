# A deploy folded a set of records

**Found by** the independent test of the fixes to room and deployed types, as the case `redeploy-folds-set-of-records`.

**How it showed.** After a deploy dropped the component that told three items of a set apart, one was left, and no call failed.
A `Set<Object>` of 1 and 1.0 folded as a `Set<Double>` too.

**Cause.** Repeats were looked for only if the containers had changed.

**Fix.** They are looked for after any noted change at or below the set, also in a set that is declared as a `Collection`. A change to
`Double` is noted. Looking always would fail an object for good under the version that wrote it, if a method had made two items equal.

**Cost.** Such an object's calls fail until the field is declared a `List`.

**Tests.** `NewVersionTest.aDroppedComponentDoesNotFoldASet` and `whatDoesNotFitFailsCallsUntilAVersionFits`.
