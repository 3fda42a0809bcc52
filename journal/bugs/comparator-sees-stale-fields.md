# A deployed type's comparator saw the constructor's empty fields

**Found by** the independent test of the clients. 0.3.0 did not have it, since it [lost the comparator](deployed-sorted-field-loses-order.md).

**How it showed.** Three confirmed adds to `new TreeSet<>(comparing(came::indexOf))` left one item. A `PriorityQueue` by `cost::get` that 0.3.0 had filled
failed every call after the upgrade.

**Cause.** Each field was given a new container, while the method reference held the one that the constructor had made. Fields were also sorted in the order
of their names, so a comparator could read a map that did not have its own order yet.

**Fix.** When a class is loaded, `InitialValues` finds the containers that its comparators and transient fields refer to. Those are filled in place, and
fields whose comparators read others are sorted last.

Filling every initial container in place would have been simpler. But a `HashMap` would then no longer come back sorted, as the manual says that it does, and a
`HashSet` of enums would iterate differently on each replica.

The same test compared 27 types with plain Java, which led to five smaller fixes. A `Deque` that holds a null can be loaded again. A wrapper such as `synchronizedSet` keeps its order, and `asLifoQueue` stays last in, first out.
A field that a method gives another order keeps that one. A reversed map inside an `Object` fails its call.

The first version walked the JDK's objects by serialization, and took any that it could not see into to refer to everything. The independent test of the clients' newest fixes showed that
`Function.identity()` in a comparator then changed an unrelated map's order. The second JVM now opens those packages to reflection. That test also added containers inside records, and
showed that a transient default must not be filled. The independent test of the fixes to waits showed the same for a default inside a record or a map, so transient data is now left alone.

**What is left.** A second instance of a lambda comparator cannot be told from another comparator, so assigning one fails its call with a clear message.

**Cost.** A `HashMap` that a comparator refers to iterates as a `HashMap`, as it does in plain Java.

**Test.** `InitialValuesTest`.
