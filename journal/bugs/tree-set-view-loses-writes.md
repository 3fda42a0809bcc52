# A transient view of a stored TreeSet lost writes

**Found by** the independent test of the fixes to deployed types.

**How it showed.** Of two confirmed adds through a transient `descendingSet`, one was kept. A view inside a transient table always read as empty.

**Cause.** Views were found through the JDK's fields that are not transient, and a set keeps its map in one that is. Only a transient field's own value was looked at.

**Fix.** A set's map is followed, and so is every part of a transient field.

**What failed.** The first version walked each transient field once for every stored container. The independent test of that fix showed that a table of 200,000 lists then
kept its jar from loading. Each is now walked once. That was checked on real nodes, and has no test, since it would be a timed one.

**Cost.** The search runs once for each class, and grows with its transient tables.

**Test.** Three cases of `InitialValuesTest`.
