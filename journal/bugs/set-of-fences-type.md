# A field or result made by `Set.of` or `Set.copyOf` fenced its type

**Found by** the second independent test of the clients and connectors. It had been suspected before.

**How it showed.** A type with a constant `Set.of(...)` was fenced off after its first change, and all its calls failed.

**Cause.** Each JVM orders those sets differently, and a set was encoded as it iterated, so the followers' check disagreed. A `HashSet` of
enums or of records that hold them is no better.

**Fix.** A set that does not say that it is ordered is encoded in sorted order. A method whose result depends on looping over such a set is
still not deterministic, and is still fenced.

**Cost.** Such a set is sorted each time that it is encoded.

**Tests.** `TypeKitTest.aSetWithNoOrderOfItsOwnIsReturnedAndStoredAlikeByEveryJvm`.
