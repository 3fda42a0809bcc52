# predict_to invented rows in a CSV file of one column

**Found by** a new independent test of cells, as `cells-lone-column-shifts-predictions`. Release 0.7.0 did not have it.

**How it showed.** A file of 200 rows got 201 predictions if its lines ended in `\r\r\n`, if it was two files joined, or if it ended in Ctrl-Z. Up to 105 of them were another row's.

**Cause.** Once empty lines counted as gaps in such a file, it skipped the step that drops stray rows altogether. And the header's line ended at the first `\r`, which left an empty line.

**Fix.** A file of one column takes the same step as any other. `\r\r\n` is one line's end, also after the header and on the slow path. An invisible last line that has no line's end is cut off when the file is opened.
Dropping every repeat of the header would have shifted the rows of a column `state` that has the value `state`. So a line is no repeat if the model knows its cells as values.

**Cost.** If the model knows that very spelling, a joined file's second header is scored, since nothing tells the two apart.

**Tests.** In `test_forest_cells.py`: `test_a_lone_column_has_a_prediction_for_each_row_however_it_is_saved` and `test_a_known_value_is_no_repeat_of_the_header`.
