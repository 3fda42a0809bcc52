# A view of a field with a comparator could not be kept in a second field

**Found by** the independent test of the state, as the class `unmodview2`. It came with [the trial](acknowledged-call-locks-deployed-object.md), and was never released.

**How it showed.** `shown = Collections.unmodifiableCollection(all)` was `FAILED` if `all` had a comparator. Release 0.5.0 stored `shown` as a list.

**Cause.** The store now looks behind wrappers, and so found a comparator. It could keep one only in the field whose initial value has it.

**Fix.** A field that has the comparator of another field's initial value is stored with that field's name, and takes the comparator from it again. So it comes back as a plain
collection of its kind, as the manual says of every wrapper. If a later version has no such comparator, the items stay as they were stored.

Storing a list again would have been shorter, but answers wrongly: `contains("X")` is true of a view of `{"x"}` that ignores case, and false of a list.
For that reason a view whose comparator no field begins with, or that lies inside a container or record, is still refused. The changelog gives the step.

**Cost.** The state holds the two fields' names once more. The copy is sorted like any other field, so a call that changes what sorts its items must make it anew.

**Test.** `LikePlainObjectTest.aViewOfAFieldWithAComparatorKeepsIt` and `aViewKeepsItsItemsWhenANewVersionTakesItsComparatorAway`.

**A second find.** The same tester's `x-state-views-of-sorted-fields-fail` showed that `keySet()`, `descendingSet()`, `descendingMap()` and a `PriorityQueue` made from a set were still refused, as a field lent its order only
to its own kind and direction. It now lends it to every kind, both ways, and the state names which. The last four rows of `aViewOfAFieldWithAComparatorKeepsIt` test that.

**Still open.** A view comes back as a copy, so a later call that takes an item out of the original and changes what sorts it fails for the copy. A fix must store the view as a view, which fields do not do for any container.
That and the two refusals above share a row in the README, and each has a test that is expected to fail.
