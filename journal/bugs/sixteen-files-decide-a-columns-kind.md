# Sixteen files decided whether a column is a category

**Found by** the independent test of things seen once, as `echoes/more-csv-files-get-refused`.

**How it showed.** The same 10,000 rows gave a model as 10 CSV files, and were refused as 100. A warm start was refused too, if a day's category had only digits.

**Cause.** The driver judged each column by the heads of 16 files, and a worker that met a word could only fail.

**Fix.** The census merges evidence from every piece, which is exact however the rows are cut, and runs once more if the driver's guess was wrong. See [the design](../one-meaning-for-a-cell.md#whether-a-column-is-a-category).
Whether a column such as `index` numbers the rows is still judged by those 16 files, and `fit` warns if it leaves one out.

**Cost.** A wrong guess costs a second reading. A large CSV table with dates or spoilt numbers is refused after its census, and no longer before it.

**Tests.** In `test_forest_cells.py`: `test_all_of_a_columns_cells_decide_its_kind_however_they_are_cut_into_files`, `test_so_do_the_types_of_all_parquet_files` and `test_a_warm_start_knows_its_category_in_a_file_of_digits`.
