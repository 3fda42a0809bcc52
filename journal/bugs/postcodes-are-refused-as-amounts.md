# Postcodes such as 1012 AB were refused as amounts

**Found by** a new independent test of cells, as `cells-postcodes-are-refused-as-amounts`. Release 0.7.0 did not have it.

**How it showed.** A category with 100 values such as `1012 AB`, `2019 Ford`, `7203 JP`, `22G`, `0.6b` or `(212)` was refused, in some cases also as text in Parquet.

**Cause.** Any short word after a number was taken for a unit.

**Fix.** A whole number, or a fraction with no space after it, needs a unit from a list, in which a symbol's letter case counts. A fraction and a space may still have any short word.
Parentheses are a sign only in a column that has other numbers. The refusal of a CSV column now says how to keep it as a category.
Counting the different units was considered. It would still refuse `7203 JP`, which has one, and `2019 Ford`, which has five.

**Cost.** Whole numbers with a rare unit, such as `350 acres`, are a category, as in 0.7.0.

**Tests.** In `test_forest_cells.py`: `test_a_number_beside_a_word_that_is_no_unit_is_a_code` and `test_amounts_among_plain_numbers_are_refused_with_the_remedy_for_a_category`.
