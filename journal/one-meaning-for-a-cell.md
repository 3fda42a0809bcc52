# One meaning for a cell

## The problem

In 0.7.0 the same rows got other predictions from a CSV file than from its frame, for 14 to 100% of them, in six ways. Frames went through NumPy and files through Arrow.
Eight files had five lists of gaps and three ways to trim, and `Ranks.of` repaired the differences by listing further spellings of each value, which can never be complete.

Three things constrain a cure. `007` and `7` may be different values, and `NA` may be Namibia. The pipeline from `to_sklearn()` must agree bit for bit, without Muster. Models of format 1 must predict as they did.

## The options

| Option | Outcome |
|---|---|
| Give every cell one canonical spelling in training | Not built. It merges `007` with `7`, and the versions `1.1` and `1.10`. |
| Parse only the cells of CSV files | Not built. The text `02134` in a frame would be unseen, and known once that frame is saved as CSV. |
| Put a function's source into the pipeline's pickle | Not built. A pickle that calls `exec` is not "scikit-learn's own". |
| Compare numbers as floats | Not built. An unseen id of 18 digits would take its neighbour's rank. Decimals are exact. |
| **Look up as written, and then by what the cell stands for** | Chosen. |

A lookup is a list of ways. Each is some functions of Python's standard library and a dict, so Muster and the pipeline run the very same steps, and a test can hold them to each other.
A model gets only the ways that its values call for, so a category of words has one. They are derived on first need, and are not saved.

Where a reader has already merged two values that the model tells apart, no lookup can help, and `predict` warns. It does not refuse, since a column of integers may truly mean `7`.

An empty text is a gap everywhere, since pandas writes both alike. Keeping them apart would give a frame and its CSV file different predictions with no sign. `fit` warns if a typed column has both.

## What the generated test found on the way

- pandas's default reader changes the last digit of a fraction of 17 digits, so long fractions are compared at twelve.
- Arrow's `utf8_normalize` with NFC decomposes and does not compose, in releases 15 and 25. Python's does the work, on the values beyond ASCII.
- Allowing groups of two digits, for India's lakhs, took the version `1.10.2` and the day `31.01.2027` for numbers. Such groups now need commas.
- The first build checked each column's type by name, three times. That cost a census of 1,000 columns 24%, and a prediction from a wide frame of polars 16 times its time. Both are back to about what they were.

## Whether a column is a category

The driver used to decide by the heads of 16 files. Its answer is now a guess. Each piece gives evidence: its declared types, and up to 1,000 different numbers and 101 different words.
Sets that are cut off at those sizes merge exactly, so the verdict is the same for any cut. A wrong guess costs a second census.
The price is that a spoilt column is refused only after the census, unless the driver has seen the whole table. No rule that may refuse early can ignore the words of the files to come.

## Costs

These are CPU milliseconds in one process, the least of four calls, in three alternating runs of each release on a busy machine. Runs of the same code differed by up to 40%.

| Job | 0.7.0 | Now |
|---|---|---|
| Census of 10 Parquet files, 500,000 rows of 20 numbers | 116-133 | 115-137 |
| Census of 30 Parquet files of 1,000 columns | 1,779-2,047 | 1,703-2,118 |
| Census of 500 small Parquet files | 583-689 | 605-769 |
| Census of 10 CSV files, 125,000 rows of 20 numbers | 395-511 | 311-401 |
| Census of 10 CSV files, 300,000 rows with two text columns | 469-589 | 562-615 |
| `predict_to` on the first of those | 105-137 | 115-129 |
| `predict_to` on the CSV files with text | 356-471 | 377-459 |
| `predict` on 500,000 rows of 20 numbers, from pandas | 7.1-9.9 | 6.8-9.8 |
| The same from Arrow | 24-31 | 9-11 |
| `predict` on one row of pandas | 0.5-0.8 | 0.3-0.5 |
| The pipeline on 300,000 rows with two categories, one of digits | 302-493 | 643-911 |
| The pipeline on one such row | 40-46 | 6-8 |
