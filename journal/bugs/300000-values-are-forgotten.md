# A column of over 262,144 values was mostly forgotten

**Found by** the independent test of models and predictions.

**How it showed.** 300,000 values with ten rows each scored R² 0.28, and 250,000 scored 0.91, with no warning.

**Cause.** A bounded count that overflows keeps only values far commoner than the rest, and these were evenly common.

**Fix.** Such a column is counted once more, and about 2 million values are kept. Beyond that the score falls in proportion, and `fit` warns. It costs one more pass over the table. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_a_column_with_more_values_than_a_first_count_keeps_is_learnt_as_far_as_there_is_room`. The case is `trees/known-300000-values-are-mostly-forgotten`.
