# A warm start counted trees of another table as out of bag

**Found by** the independent test of models and predictions (`trees/warm-start-scores-trees-of-another-table`).

**How it showed.** Pure noise scored 0.71 after gaps in every second row were filled, and 0.64 in a rolling forest.

**Cause.** Tables were told apart by a sample of their rows, and trees by their seeds, which come again once trees have been removed.

**Fix.** The digest covers all cells, and each tree carries the mark of its table and its way of drawing rows.

**Cost.** Every fit in memory hashes all its cells. See journal/no-part-decides.md. The trees of a pickle of 0.7.0 have no mark, and so have no say.

**Test.** The three tests of warm starts and rolling forests, and `test_any_change_of_a_table_changes_its_digest`, in `python/tests/test_forest_parts.py`.
