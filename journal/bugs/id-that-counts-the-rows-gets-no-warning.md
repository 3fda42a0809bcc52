# An id that follows the rows' order leaked the label with no warning

**Found by** the reading of the project's own admissions (A18).

**How it showed.** A table of noise that was sorted by its label scored 0.9995 out of bag.

**Cause.** Only columns with the names of saved indexes were looked at.

**Fix.** `_forest/counters.py` finds the features whose whole numbers only rise or only fall through all the rows, in the pass that reads them, and `fit` warns. They stay features, since a day's number is a fair one. Beyond 2**24 a float of 32 bits may repeat.

**Cost.** Most features drop out in the first rows. Ids that begin again in each file, or whose rows have been shuffled, are not noticed.

**Test.** `test_a_feature_that_counts_the_rows_is_named` in `python/tests/test_forest_leaks.py`.
