# A category of times with a zone got different predictions from different sources

**Found by** a new independent test of cells, as `cells-zoned-times-differ`. Release 0.7.0 has the first half.

**How it showed.** 301 of 600 rows got other predictions from the CSV files of polars and Arrow. With PyArrow 21, so did the training frame in `to_sklearn()`, with no warning.

**Cause.** The lookup did not equate `+00:00`, `+0000` and `Z`. And that PyArrow drops the zone when it converts a categorical.

**Fix.** The lookup ignores a zone's colon, and knows each time in UTC too, since the generated test showed that the CSV readers of polars and Arrow convert to that. A categorical with a zone is converted from its codes and its values.
The first try deleted UTC's mark from both sides. Together with the keys in UTC, that would have taken a local time with no zone for another hour silently.

**Cost.** None was measured. A time in a third zone is still unseen, and warned of: the pipeline can only use Python's own functions, whose parsers raise an error for a cell that is no time. `test_a_time_is_known_in_any_zone` is expected to fail.

**Tests.** `test_a_row_has_one_prediction` and `test_a_time_with_no_zone_is_not_taken_for_one_in_utc` in `test_forest_cells.py`, and `test_a_category_of_times_keeps_its_zone` in `test_oldest_python.py`.
