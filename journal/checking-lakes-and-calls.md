# An independent check of lakes, categories and the executor

A tester who wrote none of these used them as a new user would, at 44511940, and tried the fixes again at cfb1dd74. The scores are from generated tables of 3,000 to 60,000 rows, with one or two seeds.
Every fault of the forests was in what a table means. None was in how the work is shared out.

## What was found

| Fault | At 44511940 | The comparison | At cfb1dd74 |
|---|---|---|---|
| A text id leaked the label if each group has one winner, since the other folds' mean then falls as a row's own label rises. | AUC 0.985 out of bag | 0.679 held out | 0.678 |
| One Parquet file that typed a numeric column as text, even with only nulls, made it a category for the whole lake. | R² -0.48 | 1.00 without that file | 1.00 |
| One word in a frame's column of measurements did the same. | No importance | Refused in CSV | Refused |
| A model from a CSV file mispredicted that file as pandas reads it, if it had `NA` or spaces after commas. | R² 0.21 and -0.20 | 0.99 out of bag | 1.00 |
| Codes were unseen once pandas had respelt them: `00012` as 12, or 64-bit ids as floats. | R² 0.00 | 0.99 | 0.99 |
| `class_weight="balanced"` with `max_samples=0.02` lost the rare class. | Recall 0.02 to 0.09 | scikit-learn's 0.98 | 0.97 to 0.99 |
| One heavy row decided its value's mean. | R² 0.47 | `TargetEncoder`'s 0.57 | 0.59 |
| Six graded classes had a poor order. | Accuracy 0.61 | `TargetEncoder`'s 0.76 | 0.72 |
| A whole `class_weight` up to 16 left no row of that class out of bag. | | | Mended |
| Overlapping sources gave a file twice. | R² 0.77 out of bag on noise | | Mended |
| A function with a bare `except` turned SIGTERM into its result. | NaN | The right result after SIGKILL | Mended |
| A full regression tree passed a worker's 2,048 MiB. | 2,059 MiB | | The bound is lower, and was not measured again. |

The fixes' neighbours showed two more faults at cfb1dd74:

- **The tester's own advice was wrong.** It proposed unweighted means for the heavy rows. An aggregated table has a row of clicks and a row of misses for each value, and only their weights differ. Its AUC fell from 0.70 to 0.52.
- **Groups of one row hide the leak of one winner.** Their pool's mean stands so far out that the other values no longer seem too even. Auctions of 1 to 8 bidders had a held-out AUC of 0.47, and those of 2 to 8 had 0.68.

Lesser ones were left. An id on an oversampled table gives its copies' labels away, as it does with `TargetEncoder`. With 200 classes, whole trees scored 0.73 where levels scored 0.85.
`to_sklearn()` raises on a binary column that is not ASCII. A duplicate's loser that cannot be interrupted keeps its worker, and a call that holds the GIL past its limit inside a batch begins twice.

## What held

- Frames of pandas, polars and Arrow gave the same model as 1, 7 or 200 uneven files with mixed types, dictionaries and CSV, on six tables and by both growths. Pickles predicted the same, and so did `to_sklearn()` without Muster.
- Three fits from SeaweedFS, two of them in teams, equalled one process's bit for bit. Between them they met killed and terminated workers, killed nodes, a tenth of requests failing and an outage of 20 s.
  Their drivers were started again with other workers and memory, a changed label, two swapped texts and an added file.
- A file that changed, came or went during a fit gave the old table's model or an error that names it. The next fit gave the new table's model.
- The executor's checker passed twice, with 27,000 calls under faults, and five programs whose calls wait for earlier ones all ended. So did limits and duplicates beside batches, pauses, cancelling, forests and a second driver.
- Of 65 outside cases, 62 passed. `restart-with-storage-redoes-everything` passes with `reuse=True`, `one-read-error-discards-forest` no longer reaches its trigger, and Lithops was not installed.

Not tried: storage that fails for over a minute, launched workers on S3, and columns of over 262,144 values.
