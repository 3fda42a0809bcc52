# Ids of copied rows gained importance with no warning

**Found by** the independent test of models and predictions.

**How it showed.** After a bootstrap or five growing exports, ids had an importance of up to 0.88. Long ids did so in a table that was only loaded twice. Copies that differed in a row number were not noticed at all.

**Cause.** No rule can tell copied ids from postcodes. Besides, a value's hash covered only 32 of its bytes, and a row's hash covered its row number.

**Fix.** `fit` warns of such a column. Hashes cover all bytes, and leave out features in which alone a sample's rows differ. The case of long ids asked for no importance, which would lose the postcodes, so a test of the warning and the held-out score replaces it. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_long_ids_that_differ_only_in_their_middle_are_told_apart`, `test_copied_rows_do_not_give_their_labels_away`, `test_copies_that_differ_in_a_row_number_are_noticed_however_the_table_is_cut`. The cases are `trees/known-ids-of-copied-rows-gain-importance`, `trees/long-ids-of-a-doubled-table-are-split-on`.
