# A column of amounts became a category, and one of postcodes became numbers

**Found by** the independent tests of lakes and of models, as `tables/negative-amounts-become-a-category` and `trees/one-gap-turns-saved-postcodes-into-numbers`. The manual admitted that a column with no name was left out silently (A19).

**How it showed.** Amounts such as `(3.50)` or `3.50 kg` gave an accuracy of 0.50. A category of postcodes with one gap scored 0.99 from the frame, and 0.52 from its Parquet file.

**Cause.** The CSV reader knew only a few notations. Of a Parquet file's dictionaries, only those of text and integers counted as categories, and pandas keeps whole numbers as floats beside a gap.

**Fix.** Currencies and accountants' signs are refused as other notations, and so are 100 different numbers with a unit. A frame's text is refused if nearly all its cells are different amounts.
Every dictionary that a Parquet file declares is restored, and its whole floats are the same values as another file's integers. A nameless column is left out with a warning unless it counts rows.

**Cost.** A CSV column with 100 different values such as `350 kg` is now refused, and must be saved as Parquet if it is a category.

**Tests.** In `test_forest_cells.py`: `test_amounts_in_another_notation_are_refused`, `test_sizes_and_codes_are_no_amounts`, `test_a_row_has_one_prediction` and `test_a_column_with_no_name_is_left_out_with_a_warning_unless_it_counts_rows`.
