# Common values lost either their means or their identity

**Found by** the independent test of models and predictions, and the review of the limits that the project had admitted.

**How it showed.** Twelve plain categories scored R² 0.50 against 0.60. A category of 1,000 values that decides another feature's sign scored -0.26 against 0.76.

**Cause.** Common values' effects were rounded to three standard errors to keep their folds together, and only 64 or 240 values had ranks of their own.

**Fix.** Up to 32,768 common values keep one rank in all folds, by their whole mean, and get a further column of codes. Such a category takes up to three bytes in a row, and not one. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_category_battery.py`, on `twelve_columns`, `sign_500_values` and `slopes_and_levels`, and `test_so_is_one_of_many_values_as_well_as_from_plain_codes`. The case is `trees/ordinary-categories-score-below-target-encoder`.
