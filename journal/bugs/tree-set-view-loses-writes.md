# A transient view of a stored TreeSet lost writes

**Found by** the independent test of the fixes to deployed types.

**How it showed.** Of two confirmed adds through a transient `descendingSet`, one was kept. A view inside a transient table always read as empty.

**Cause.** Views were found through the JDK's fields that are not transient, and a set keeps its map in one that is. Only a transient field's own value was looked at.

**Fix.** A set's map is followed, and so is every part of a transient field.

**Cost.** None that was seen. The search runs once for each class.

**Test.** Three cases of `InitialValuesTest`.
