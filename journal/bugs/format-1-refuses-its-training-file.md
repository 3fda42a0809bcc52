# A model of 0.7.0 refused the Parquet category of durations that it was fitted on

**Found by** a new independent test of cells, as `cells-format-1-refuses-its-training-file`. Release 0.7.0 did not have it.

**How it showed.** `score` and `predict_to` raised "column 'term' must hold numbers, but holds duration[s]".

**Cause.** Like PyArrow, that release read such a column as bare integers, so the model has a numeric feature. The reader now restored the durations for every model.

**Fix.** Where a fitted model wants numbers, a Parquet file's dictionary is not restored, and the column is read as PyArrow reads it. That needs no mark of the model's release, and also serves a new model that was fitted on PyArrow's table of that file.

**Cost.** Any model with a numeric feature takes such a column's counts, as in 0.7.0. Durations that are no category are still refused.

**Test.** `test_a_model_of_bare_counts_takes_the_category_of_durations_that_they_were_read_from` in `test_forest_cells.py`.
