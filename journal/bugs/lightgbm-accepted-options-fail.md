# Accepted options failed in mid-training

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** A quantile objective with 1,024 leaves, or `max_cat_threshold=512`, raised `NotImplementedError`.

**Cause.** From 4 KiB on, LightGBM sends any allreduce through reduce-scatter, and the connector took all of those for histograms.

**Fix.** For elements that are not doubles, the ranks gather their inputs and call LightGBM's own reducer in the order of ranks.

**Cost.** For those elements every rank receives every rank's input, and not one total.

**Test.** `test_all_ranks_and_a_rerun_get_one_model`.

**Case.** `python/lightgbm-accepted-options-fail`.
