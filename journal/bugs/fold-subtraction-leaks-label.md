# A rounding error told a row's label to its category

**Found by** a new test of copied rows, in which a column of noise got 28% of the importance.

**Cause.** A value's mean without one fold was the whole sum less that fold's. Many values have exactly equal means, so an edge between two ranks falls on that very number.
The subtraction's rounding error depended on the row's own label, and decided its side of the edge.

**Fix.** The other folds are added up without the row's own. See [categories](../categories.md#copied-rows).

**Test.** `test_nor_does_the_rounding_of_their_means`.
