# An independent check of the bins, saved indexes, caches and reuse

Someone who wrote none of these tried to get a silently wrong answer past each. Four faults were found and fixed. Each was shown on the unchanged code,
and has a test that fails there.

## What was found

| Fault | Before | Without the trigger | After |
|---|---|---|---|
| An `index` column whose numbers repeat, as after oversampling, exploding or joining shuffled tables, was a feature. So were `level_1`, Spark's `monotonically_increasing_id()`, and numbers held as text in a frame. | 1.000 out of bag on pure noise | Left out | 0.504 |
| A column of 1,000 codes that matters in a tenth of the rows got no finer bins. | R² 0.188 beside scikit-learn's 0.873 on 500,000 rows, and 0.19 to 0.28 short on 120,000 with three seeds | No shortfall if it matters in all rows | 0.859, and 0.23 to 0.27 ahead |
| Files that are sorted by a heavy-tailed feature lost the bins of its tails. | 0.016 to 0.045 short, in five fits | 0.002 to 0.005 unsorted | 0.000 to 0.008 |
| The survey kept 2,048 extremes of each feature, however few rows there were. | 3,397 MiB for a table of 38 MiB, with 100 rows of 100,000 features | 240 MiB by whole trees | 578 MiB |

**Indexes.** A name such as `index` is far likelier to be row numbers than `X` or `V1` is, so only such a name may have repeats. Java's example has the same rule.
The price is that a real feature called `index`, with many whole values in a short table, is left out with a warning.

**Codes.** The test for finer bins allowed for chance by the targets' fourth powers, since one heavy row seems to explain itself in a bin of its own. A target that is
mostly zero has large fourth powers too, so the allowance swallowed the signal. A second test counts only pairs of rows in a bin, and measures chance by the spread between
bins. It needs dozens of telling bins, so the first test stays beside it.

**Sorted files.** A file sends only its share of the extremes. Merged, the 1,024 lowest values were the lowest few of each of many files, and were taken for the table's own,
so the sample's rows between them counted for nothing. Merged extremes now end where any file's do.

## What held

| Tried | Result |
|---|---|
| 29 new tables in 60 fits beside scikit-learn, of which 15 came after the fixes: products and ratios of heavy tails, sentinels, bursts and periods in timestamps, 64-bit codes, uneven and sparse codes, 40 rare classes, 80 classes, weights, copies, and up to 40 files | No crash or hang. Apart from the faults above and the limits below, none fell short by over 0.025. On six of them the exact forest itself scored under 0.1 in some fit, which tells little. |
| Codes, gaps and weights with no run, one worker and three | Equal predictions |
| 16 chains of caches and archives, on files and HTTP, rewritten twice with the same length and time, by both growths with one warm worker | None was stale. The same check finds 10 stale chains in 0.6.0. |
| 17 restarts after SIGKILL in a forest's third pass, with changed rows, labels, names of classes, weights or depth. Workers were local, launched, or handler processes that outlived the drivers. Two restarts followed the real 0.6.0. | `submit`, `map`, shared values, joblib and `GridSearchCV` saw the new file, and four forests with their out-of-bag votes equalled one process's. With `reuse=True` the check flags the first four, but not `GridSearchCV`, so that road is less well shown. |
| `muster.lightgbm` in a reopened run with other labels, weights or parameters | Each gave `DivergedError`. |
| `muster demo --csv` with an unnamed column and a repeating `index`, after the fix | Two features, 0.504, and one process's model |

Dask, polars, R and Spark were not run. Their columns' names and values were written by hand, or are among the tests' examples. Nor were S3 and `muster forest` tried.

## Limits that remain

- Codes that matter in 1% of the rows scored 0.078 beside 0.256, and a class in 1% of the rows of 120 among 400 codes 0.643 beside 0.724. A feature
  gets finer bins only if they explain 1% of a channel's variance. The manual says so.
- A class of about 40 rows in the corner of two tails fell 0.01 to 0.08 short, and not at all on a million rows. A ratio of two features near 1 fell 0.04 to 0.05 short, which the manual's limit on differences covers.
- A real feature with no name is left out without a warning, and Spark's row numbers under the name `id` are a feature. Both follow the manual.
- `feature_importances_` follows `feature_names_in_`, not the columns of a frame that had an index. `SelectFromModel` refuses such a frame.

## The changed tests

| Change | Verdict |
|---|---|
| The fullest bin may have 5 times its share, not 1.25 | The reason is good, since the target and the tails take their edges first. But the six cases give 2.2 to 2.6, so 5 would let bins be nearly twice as full. It is now 3. |
| Limits on a pass's bytes are 8 times as large | As strict. Histograms are 8 times as large, so a pass holds about as many nodes. |
| LightGBM, as the yardstick, has 255 bins and not 32 | As strict, since both sides have the new default. |
| The test that every bin is used draws 25 tables for each of four kinds of target, not 100, with spikes of 500 and not 5,000 | As many tables, with milder spikes and more paths. Accepted. |
| Tests of restarts pass `reuse=True` | Needed, or those that expect a call to be made again could not fail. The default has its own tests. |
| An import has moved, and a stand-in for `grow` takes another argument | No change in what is checked. |
