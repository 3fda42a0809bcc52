# Threads changed the last bits of a sparse matrix's predictions

**Found by** the independent test of models and predictions (`trees/sparse-predictions-depend-on-threads`).

**How it showed.** With `n_jobs=4`, a third to two thirds of the predictions changed in their last bits, differently in each call.

**Cause.** scikit-learn got `n_jobs`, and its threads add the trees up in any order.

**Fix.** Threads share out the rows, and scikit-learn gets one.

**Cost.** The matrix's slices are copies. Under 2,000 rows take one thread.

**Test.** `test_threads_change_no_bit_of_a_sparse_prediction` in `python/tests/test_forest_parts.py`.
