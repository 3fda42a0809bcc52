# Frames' columns were handed to NumPy unchecked

**Found by** the independent test of models, as `trees/arrow-gaps-become-numbers`, `trees/timestamps-pass-as-numbers`, `trees/common-frames-raise-type-errors` and `trees/arrow-table-of-several-files-fails`.

**How it showed.** The gaps of an Arrow dictionary became its first value, and the timestamps of polars and Arrow passed as microseconds. Decimals with gaps, pandas's `NA` and a `RecordBatch` raised a `TypeError`.
Dictionaries with indexes of one byte could not be joined. The same mistake gave a value to the gaps of a dictionary of targets or weights.

**Cause.** `_matrix_of` let NumPy convert the frame, and looked at the columns' types only if that failed.

**Fix.** The types are checked first, also for a model that was fitted on an array. Bare numbers of pandas and polars are converted together, and every other column is read as a file's is. Indexes are widened before dictionaries are joined.

**Cost.** None was measured. A prediction from a tall Arrow table took a third of the time.

**Tests.** In `test_forest_cells.py`: `test_a_row_has_one_prediction`, `test_times_do_not_pass_for_numbers`, `test_the_gaps_of_a_dictionary_of_targets_are_refused` and `test_dictionaries_may_together_have_more_values_than_their_indexes_can_count`.
