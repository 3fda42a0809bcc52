# Rare values shared a common value's bin

**Found by** the independent test of runs, forests and boosting (`forests/levels-bin-negatives-with-zero`).

**How it showed.** In a column that was mostly 0, the recall of "balance < 0" was 0.00, and of "amount > 70" 0.05. LightGBM with 32 bins has 1.00 and
0.97.

**Cause.** Quantiles that fell on a common value were dropped as duplicates, and no edge was put below that value.

**Fix.** The fullest bin that has several values is cut in two until all bins are used, and zero starts with its own. The recalls are now 1.00 and
0.98. Each feature's extremes join the sample, so a flag that the sample misses still gets an edge.

The first attempt cut each bin in halves, which left some twice as full as others. On a fast sine its R² was 0.79, against LightGBM's 0.87. A bin with
three bins' share of the rows is now cut at a third, which gives 0.85.

On twelve other generated tables, levels were at most 0.05 below LightGBM with 32 bins. Both are far below exact trees where the target follows a
lognormal feature's tail (0.58 and 0.63, against 1.00), or a placeholder in under a bin's share of the rows.

**Tests.** `test_forest_tables.py`: six kinds of spike beside LightGBM, drawn spikes for five numbers of bins, the bins' evenness, and rare flags.
