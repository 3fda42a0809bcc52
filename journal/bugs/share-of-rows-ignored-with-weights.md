# A share of the rows was up to 16 times too small by levels

**Found by** the independent test of the clients and connectors, as the case `share-of-rows-ignored-with-weights`.

**How it showed.** With weights of 100, `min_samples_leaf=0.05` allowed leaves of 13 rows in 4,000.

**Cause.** The share was taken of the rows, and compared with draws of their copies.

**Fix.** By levels it is taken of the copies.

**Test.** `test_a_share_of_the_rows_is_the_same_share_of_heavy_ones`.
