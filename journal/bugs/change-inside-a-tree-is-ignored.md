# A change inside a fitted tree was ignored after the first prediction

**Found by** the reading of the project's own admissions (A26).

**How it showed.** `predict` and `to_sklearn()` then differed.

**Cause.** The packed trees were kept for as long as the list had the same objects.

**Fix.** The arrays cannot be made read-only: scikit-learn's `Tree` makes a new view of its memory each time, and a view from before the prediction would stay writable. So the change is noticed. A model's list knows whether anyone has used it. If so, a prediction takes a checksum of the trees first, or walks scikit-learn's own trees when the rows are too few to repay that.

**Cost.** None for a model whose trees have not been handed out. Others are slower on small calls: see journal/no-part-decides.md. `estimators_` of whole trees is now the same kind of list as by levels.

**Test.** `test_a_change_inside_a_tree_counts_at_once` in `python/tests/test_forest_predictions.py`.
