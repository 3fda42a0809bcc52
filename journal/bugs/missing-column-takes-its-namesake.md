# A CSV file that lacked the feature T got the cells of t for it

**Found by** a new independent test of cells, as `cells-missing-column-takes-its-namesake`. Release 0.7.0 has it.

**How it showed.** `fit`, `score` and `predict_to` took the file with no warning, and the accuracy fell from 1.0 to 0.53. A missing label `y` became the feature `Y`.

**Cause.** Each name fell back on any letter case by itself, so two could find one column.

**Fix.** A name finds a column in another spelling only if no other feature, label, weight or excluded name finds it too, and the file has only one such column. Otherwise the file lacks it, so a partition's folder gives it or the file is refused by name.
A kept name takes no column from a feature, since it may be the file's spelling of that feature.

**Cost.** `keep=["Shop"]` is refused if the file and a feature both spell it `shop`.

**Tests.** In `test_forest_cells.py`: `test_a_column_that_a_file_lacks_is_not_taken_from_its_namesake` and `test_a_feature_may_come_from_a_folder_beside_its_namesake_and_be_kept_as_the_file_spells_it`.
