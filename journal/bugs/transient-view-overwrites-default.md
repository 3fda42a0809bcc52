# A deployed type's read-only default held the field's present value

**Found by** the independent test of the fixes to deployed types. [Filling transient views](transient-view-stays-empty.md) had caused it, and no release had it.

**How it showed.** A type kept its default as a transient `unmodifiableList` of a field's initial list, and gave that field new lists. Its `reset` then kept the last value.

**Cause.** The stored contents went into the initial list, though a method had given the field another.

**Fix.** A state marks such a field as replaced, and its initial collection is then left alone. A comparator or function still sees the stored contents, since it may fail on none.

**Cost.** States of 0.3.0 have no mark, and nothing in them tells a default from a live view. Such a type needs a change before the upgrade, which the changelog gives.

**Test.** The cases of `InitialValuesTest` whose default is an `unmodifiableList`.

**Records.** One counts as replaced once it lacks any of its initial containers. Waiting until it lacked all of them overwrote defaults, as the independent test of the last fixes showed.
So a view of its other containers then has its initial contents, as in 0.3.0, and so does a view into a record whose constructor copies or that holds an unchangeable collection, or into a map.
`aViewOfACollectionInsideAMapSeesItsContents` is expected to fail. A mark for each container was not tried.
