# Copied rows made the out-of-bag score too good with no warning

**Found by** the reading of the project's own admissions (A25).

**How it showed.** A tree that has drawn a row's copy knows the row's label, as in scikit-learn.

**Cause.** Nothing looked for copies among rows of numbers.

**Fix.** With `oob_score`, `_forest/repeats.py` counts the rows behind the 4,096 least hashes of features, which no cut changes. `fit` warns if 5% of them have an equal, chance would give a row under 0.01 equals, and equal rows agree on their target. The other half of the admission stays: the score is too low if many values of a category occur once, which errs on the safe side.

**Cost.** With `oob_score`, the survey hashes each row. A stage of its own, which was tried first, read the files once more. See journal/no-part-decides.md.

**Test.** `test_copied_rows_are_noticed_if_there_is_a_score_out_of_bag` in `python/tests/test_forest_leaks.py`.
