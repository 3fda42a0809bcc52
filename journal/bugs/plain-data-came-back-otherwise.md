# Five ways in which a deployed type's fields came back otherwise

**Found by** [the independent check of plain data](../checking-plain-data.md), which left them as caveats (A42).

| How it showed | Fix |
|---|---|
| A sorted container that was given `Comparator.naturalOrder()` came back with a null `comparator()`. | That is now a kind of container, which is stored beside the field. |
| A NaN lost its payload, unless it was in an array. | Its bits are stored with the field's boxes. A NaN with no payload is stored as before, since its sign depends on the processor that made it. |
| A restored hash set of enums or records was a `SequencedSet`. | `SteadyHashSet` is a `HashSet` that holds a linked one. The JDK's own would have another order on each replica. |
| A restored `Map.of` answered `getOrDefault(null, x)` and `containsValue(null)`. | It throws, as the JDK's does. |
| In a comparison, a copy missed the effects of the branch for `a == b`. | `ShortCuts` follows both ways from the branch. If only one sets a field, or only the short one calls anything, comparing two copies is refused with the advice to use `equals`. |

All five begin with version 8. Until then a call runs as in 0.7.0, whose replicas check it. A state that 0.7.0 stored has no mark, so its comparator stays null until a method gives the field a new container.

**What cannot be seen.** The long way of nearly every comparison calls methods, such as `Long.compare` or another `compareTo`. Whether those change anything cannot be told from the one method, and refusing them would refuse every sound short cut.

**Cost.** A byte for each such container, and nine for each such NaN.

**Tests.** Nine rows of `LikePlainObjectTest`, and `RulesTest.untilVersion8FieldsComeBackAsRelease070GaveThem`.
