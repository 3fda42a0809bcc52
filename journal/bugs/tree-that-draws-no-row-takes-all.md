# A whole tree that drew no row was grown on all of them

**Found by** the independent test of models and predictions (`trees/tree-that-draws-no-row-takes-all`).

**How it showed.** With `max_samples=2`, noise scored 0.98 to 1.00 out of bag.

**Cause.** `grow_whole` fell back on all the rows, which the score then took for left out.

**Fix.** Such a tree is one leaf with the table's mean, as by levels. There the mean came from a sample that favours rare classes, and each row now counts by the inverse of its chance.

**Cost.** None.

**Test.** `test_a_tree_that_draws_no_row_predicts_the_mean` in `python/tests/test_forest_parts.py`.
