# Small shards decided all the bins

**Found by** the independent test of runs, forests and boosting (`forests/small-shards-decide-all-bins`).

**How it showed.** One large file and forty small ones gave an R² of 0.04 by levels, against 0.97 for the same rows in memory.

**Cause.** Every file gave equally many rows to the sample.

**Fix.** Files give rows in proportion to their size, and both R² are 0.97. Sizes are unknown before the survey, so each file gives twice an equal
share. Those with too many are thinned, and those with too few are read again. Weighting the equal samples would have left a large file among 10,000
with ten rows, and a whole sample from each would have filled the driver.

**Cost.** A file of over twice the mean size is read once more.

**Tests.** `test_one_large_shard_among_small_ones_comes_within_a_fiftieth_of_scikit_learns_r2`.
