# The fix for sorted fields dropped a deployed object's items at an upgrade

**Found by** the independent test of the operator's tools.

**How it showed.** A `TreeSet` ordered by score and a case-insensitive `TreeMap` held 6 items each under 0.3.0, and 3 and 5 after the upgrade.

**Cause.** 0.3.0 lost the comparator, so it stored items that tie. [Putting the order back](deployed-sorted-field-loses-order.md) ran them together.
A deploy that adds a comparator would do the same.

**Fix.** If sorting would leave fewer items, the field stays as it was stored, which is how 0.3.0 treated it. Failing the object's calls was weighed,
but a working program would then stop at the upgrade. **Cost:** none.

The first version of this fix forgot the field's order altogether, so a method that assigned the field afresh failed. The independent test of the
nodes' fixes found that.

**Tests.** `TypeKitTest.storedItemsThatTieInAFieldsOrderAreAllKept` and `aFieldWithTiesCanBeGivenItsInitialOrderAfresh`.
