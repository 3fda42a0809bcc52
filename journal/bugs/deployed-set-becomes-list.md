# A deployed set that was declared as a `Collection` became a list

**Found by** the second independent test of the clients and connectors.

**How it showed.** `seen.add(job)` was true for each of three workers.

**Cause.** A field was rebuilt as the first of three classes that fitted its declared type. Likewise, a class that extended `HashSet` stored
nothing, and a collection of the jar's own class lost its methods.

**Fix.** Where the declared type allows both, the stored value says whether it is a set. One that 0.3.0 stored is a set if the field's
initial value is, and it has [no repeats](upgrade-drops-duplicates.md). The other two are refused.

**Tests.** `TypeKitTest.aCollectionKeepsItsKindWhateverItsDeclaredType`, `aSetThatAnEarlierReleaseStoredAsAListIsASetAgainUnlessThatWouldLoseItems` and
`aTypeThatKeepsItsStateInAJdkSuperclassIsRefused`.
