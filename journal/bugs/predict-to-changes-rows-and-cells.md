# `predict_to` dropped rows, rounded ids and wrapped dates

**Found by** the independent test of lakes, as `tables/csv-row-of-gaps-shifts-predictions`, `tables/kept-long-ids-are-rounded` and `tables/kept-spark-timestamps-wrap`, and among its smaller finds.

**How it showed.** After a CSV row with only gaps, every prediction stood beside another row. Ids of 18 digits were rounded if another file had floats, and the year 9999 became 1816.
A file of one line was skipped, and so was a Parquet file whose footer counted no rows. A kept partition was text on one night and integers on the next.

**Cause.** Empty rows were dropped, which suits only training. Kept columns were cast to the common type unchecked. Spark's timestamps were read as nanoseconds. Any lone line counted as a header.

**Fix.** A row of gaps is kept when predicting. Those at a file's end are dropped only if a column that is no feature is filled in every other row, as in a spreadsheet with ids.
A kept column is cast only if every cell comes back, and is text otherwise. A partition is always text. Spark's timestamps are read as microseconds, or as nanoseconds if they have any and none wraps.
A lone line must name the columns, and a Parquet file's rows are counted by its row groups.

**Cost.** A kept CSV column such as `1.50`, and a kept partition of numbers, are now text. Spark's timestamps are decoded twice. A file may be scored a third time.

**Tests.** `test_a_kept_column_has_one_type_and_loses_nothing` in `test_forest_on_files.py`. In `test_forest_cells.py`: `test_a_row_of_gaps_keeps_its_place`, `test_sparks_timestamps_are_kept_as_they_are`,
`test_a_file_of_one_line_that_is_no_header_is_refused`, `test_a_footer_that_counts_no_rows_hides_none` and `test_a_kept_partition_has_the_same_type_every_night`.
