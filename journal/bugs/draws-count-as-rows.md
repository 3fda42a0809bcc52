# By levels, a row that was drawn twice counted twice for `min_samples_leaf`

**Found by** the review of the limits that the project had admitted.

**How it showed.** Leaves had about a third fewer rows than scikit-learn's. One table scored R² -0.11 against -0.07, which a tolerance of 0.092 had hidden.

**Cause.** The histograms' last channel counted draws.

**Fix.** It counts rows. The quick loop for two classes still counts draws, checks its best cut's rows, and falls back on the general loop if they are too few. Tops of teams add up one more channel if the rows have no weights, which was not timed.

The admitted loss with `min_weight_fraction_leaf=0.01` did not repeat. Over eight seeds and four kinds of weights, levels were between 0.009 below scikit-learn and 0.07 above.

**Tests.** `test_a_row_that_is_drawn_twice_counts_once_towards_the_limits_on_samples`.
