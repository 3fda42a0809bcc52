# A deployed type's sorted fields lost their order

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** The least of 5, 1 and 3 in a `TreeSet` or a `PriorityQueue` was 5.

**Cause.** A field was rebuilt from its declared type alone, as a `LinkedHashSet` or an `ArrayDeque`.

**Fix.** A stored collection says if it is in natural or reverse order, at any depth. A field whose initial value is sorted takes that
order, which may be any comparator. A call that would store another comparator fails, and says what to do.

**What else was considered.** Refusing such classes at `deploy` would miss a `TreeSet` that a method makes, as in `computeIfAbsent`.

**Cost.** A type that stores any other comparator must be changed, as the changelog says.

**Tests.** `TypeKitTest.aSortedFieldKeepsItsOrder` and `anOrderThatCannotBeStoredFailsItsCall`.

**Case.** `doors/deployed-sorted-field-loses-order`.
