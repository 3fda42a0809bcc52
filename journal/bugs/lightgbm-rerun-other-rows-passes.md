# A rerun with other rows was accepted before the first tree

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** The model was trained on the wrong rows, with the first run's bins.

**Cause.** Only histograms were compared with the first run's, and it had sent none.

**Fix.** Each rank gathers a checksum of its data, labels, weights, groups and scores before LightGBM sees them. A checksum of the binned data
would have been simpler, but comes after the bins have been agreed. **Cost:** one pass over the rows.

**Tests.** `test_a_rerun_with_other_rows_is_refused_even_before_the_first_tree` and `test_the_checksum_covers_every_form_of_rows`. The tests' tools
have no data frames or Arrow tables, so those were tried only by hand.

**Case.** `python/lightgbm-rerun-other-rows-passes`.
