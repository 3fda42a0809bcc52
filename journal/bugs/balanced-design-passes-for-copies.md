# A design whose rows all repeat passed for a table of copies

**Found by** the developer of the lookup of cells, in a test of the new order of categories.

**How it showed.** Four kinds of tree at seven heights scored 0.89 on their own training rows. A design with five trials of each product and size then scored 0.68 against 1.00, where 0.7.0 had 0.76.

**Cause.** Equal rows shared a fold, so each value had few observations, and its rank differed from fold to fold.

**Fix.** Up to 16 values are always steady. Rows that repeat by chance, or whose targets differ, are separate observations. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_a_few_values_keep_their_ranks_in_a_design_whose_rows_all_repeat`, and `test_category_battery.py` on `full_design`.
