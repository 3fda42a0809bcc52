# A wide table's pass exceeded its bound

**Found by** the independent test of runs, forests and boosting (`forests/wide-table-overflows-its-pass`).

**How it showed.** 6,000 features gave a pass of 147 MB, and `TOO_LARGE` on heaps of 1 GiB.

**Cause.** A pass always had a node of each of 32 trees.

**Fix.** Only as many trees grow together as a pass has room for. A node that is too wide alone goes through its features in several passes, and
carries its best split along.

**Tests.** `test_a_wide_tables_passes_keep_their_limit_and_give_the_same_model`.
