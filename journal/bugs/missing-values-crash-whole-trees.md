# One missing value failed whole trees on workers

**Found by** the independent test of runs, forests and boosting (`forests/missing-values-crash-whole-trees`).

**How it showed.** With one NaN in over 256 KiB of features, `fit` raised "buffer source array is read-only".

**Cause.** scikit-learn's search for missing values needs a writable array, and a worker's shared one is read-only. The project's table was small
enough to be copied.

**Fix.** A call copies read-only features. Making the shared array writable would have let calls spoil each other.

**Cost.** A worker holds the features twice while it grows whole trees.

**Tests.** `test_workers_grow_whole_trees_on_shared_rows_with_a_gap`.
