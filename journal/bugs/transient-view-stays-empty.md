# A deployed type's transient view showed the constructor's empty field

**Found by** the independent test of the fixes to waits, for a second name of a field, and then by trying each kind of transient field that the manual allows.

**How it showed.** After two adds to `all`, a transient `Collections.unmodifiableList(all)` was empty, as it is in 0.3.0. So were `unmodifiableMap(m)` and the `keySet` of a
synchronized map, and a write through a function of the type's own class was lost. The `keySet` of a transient map of defaults had the opposite fault: the default was overwritten.
Replicas never differed, since they store the primary's outcome.

**Cause.** [`InitialValues`](comparator-sees-stale-fields.md) took a view to be any class that is nested in a map's, and a function to be a lambda or a comparator.

**Fix.** A view is any of `java.util`'s collections that wraps the same contents as a stored container, and is no layer of that container itself. Its elements are not followed. A function is also any object whose class
names a functional interface. An independent test of the same fields added functions that lie inside a transient table.

**What is still open.** With `List<Long> f = new ArrayList<>(); transient List<Long> t = f;`, `t` is the constructor's empty list from the second call on, and `t.add(n)` is lost. 0.3.0 does the same, and both manuals say that
two fields never share an object.

We tried filling the list whenever the transient field is declared after the stored one. That mended `t.add(n)`, and broke a type that resets itself with `f = t`, which follows the manual and works in 0.3.0.
The two types have the same fields and the same constructor, so nothing that loading can see tells them apart. Refusing both at `deploy` would also stop the one that works.
`InitialValuesTest.aSecondNameForAFieldSeesItsContents` is expected to fail.

**Cost.** A `HashMap` that has a transient view iterates as a `HashMap`.

**Test.** `InitialValuesTest`, in which six cases were seen to fail without the fix.
