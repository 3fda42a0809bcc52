# LightGBM's medians and quantiles were wrong if the ranks held partitions

**Found by** a new independent test of models. 0.7.0 has it too.

**How it showed.** With one region in each of two ranks, 86% of the targets lay below a median. Ten rows in one rank had as much say as 7,990 in the other.

**Cause.** For `l1`, `quantile` and `mape`, LightGBM's `RenewTreeOutput` takes each leaf's quantile in each rank, and averages those without weights. Its source shows that.

**Fix.** A refusal. The connector sees only the ranks' finished quantiles, and the true one cannot be had from those. So before the first tree the ranks compare their counts of rows, and their shares of labels below 19 values. If they differ, all raise an error that says to shuffle the rows.

**Cost.** Two small gatherings. Partitions are also refused if a feature names them, though that case came out about right.

**What stays open.** Ranks with like labels pass, even if a feature's effect differs between them.

**Test.** `test_lightgbm_quantiles.py`.
