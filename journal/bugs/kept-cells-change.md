# Some kept CSV cells changed, and long ids became floats

**Found by** a new independent test of cells, as `cells-kept-cells-change`. Release 0.7.0 kept the long ids, and has the rest.

**How it showed.** `1736542800000000000` came back as a double, the codes `1` and `1.0` merged, and leading spaces were lost if the file ended in Ctrl-Z.

**Cause.** Any whole number that a float holds exactly passed for that float's spelling, and each cell was judged alone. The slow path of the CSV reader skipped all leading spaces, where the fast one kept them.

**Fix.** A whole number passes for a float only up to 15 digits, and a column stays text if two different cells would become one number. Spaces before an opening quote are removed before either path, and no others are.

**Still open.** Only rows that are scored together are compared, so `1` in one file and `1.0` in another become one number. Making that text was considered and rejected: pandas writes a column of whole numbers with `.0` on any day that has a gap, and those ids would then no longer join.
`test_the_kept_codes_1_and_1_point_0_stay_apart_in_different_files` is expected to fail.

**Cost.** These are CPU milliseconds of `predict_to` on 300,000 rows, the least of three calls, in three alternating runs on a busy machine.

| File | Before | After |
|---|---|---|
| A kept column of fractions | 773-827 | 655-868 |
| A kept column of quoted text | 753-1,021 | 617-755 |
| A space before each quote, which now takes the fast path | 1,522-1,731 | 272-342 |

**Tests.** `test_a_kept_column_has_one_type_and_loses_nothing` in `test_forest_on_files.py`, and `test_a_kept_cell_keeps_its_spaces_whatever_the_other_rows_are` in `test_forest_cells.py`.
