# A category whose values had a few equal rows each was not used

**Found by** the independent test of models and predictions.

**How it showed.** Postcodes with two to four equal rows each, or with exactly four, scored R² 0.00 against 1.00. With a latitude beside them they lost 0.11.

**Cause.** Such rows were taken for copied ids, and then no value was trusted. Copied ids and such postcodes are the same bytes.

**Fix.** The column is used, and hidden in one fold, so that the trees learn both cases. `fit` warns and names it. Copied ids now get a high importance, and their held-out score stays. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_category_battery.py`, on `postcodes_2_to_4_rows` and `postcodes_4_rows`. The cases are `trees/category-with-few-equal-rows-is-ignored`, `trees/known-equal-row-counts-lose-the-category`.
