# The dearest products shared one rank, and low outliers blurred the order

**Found by** the independent test of models and predictions.

**How it showed.** Three dear products among 5,000 gave R² -0.92 against 0.99. Four zeros among targets near 1,013 raised the median error from 0.33 to over 0.5.

**Cause.** Targets were clipped by their size, so large ones merged, and an outlier towards zero stayed.

**Fix.** Targets far from the median on either side count by about their logarithm. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_category_battery.py`, on `dear_products`, `lognormal_prices`, `low_outliers` and `huge_outlier`. The cases are `trees/dear-products-share-one-rank`, `trees/low-outliers-blur-the-order`.
