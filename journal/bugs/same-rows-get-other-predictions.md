# The same rows got other predictions from a file, a frame or the pipeline

**Found by** the independent tests of models, of lakes and of things seen once, as `trees/csv-gaps-score-as-unseen-values`, `trees/csv-codes-with-zeros-score-as-unseen`, `trees/frames-keep-spaces-that-csv-trims`,
`trees/pipeline-differs-on-the-training-frame`, `tables/same-rows-as-csv-lose-a-category` and `echoes/csv-codes-differ-from-frame`. The manual admitted that the text `None` was always a gap (A24).

**How it showed.** With no warning, 12 to 100% of the predictions differed, if a category had `NA`, `02134`, `1.50`, `TRUE`, a no-break space, Spark's `\"`, durations, or days or long codes with gaps.

**Cause.** Each source spelt a cell in its own way, and the model listed only some of the other spellings. Files never warned of unseen values.

**Fix.** Every source becomes Arrow's columns and passes `Cells`. A cell is looked up as written, and then by what it stands for, by steps that the pipeline shares. See [the design](../one-meaning-for-a-cell.md).
A CSV file is read with Spark's escapes if that leaves fewer quotes out of place. `predict`, `score` and `predict_to` warn if 15% of the rows are unseen. A label in a CSV file also finds a class that has spaces around it.

**Cost.** Saved models have format 2. The pipeline takes about twice as long on many rows of a category of digits. A model of format 1 keeps its lookup, faults and all, but gets the warning.

**Tests.** `test_forest_cells.py`, above all `test_a_row_has_one_prediction`, and `test_forest_format_1.py`.
