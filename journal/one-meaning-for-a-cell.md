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

COSTS
