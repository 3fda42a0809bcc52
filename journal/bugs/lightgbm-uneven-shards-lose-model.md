# Unequal shards lost the finished model

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** With 600 and 601 rows, every rank got `DivergedError` at the end.

**Cause.** LightGBM gives a tree with no split the rank's own number of rows, and the final check hashed that.

**Fix.** The check leaves those counts out, and every rank then takes rank 0's, so that the models are the same text. Their sum would be truer, but a
stage that begins from `init_model` would add it up again, and equal shards would no longer match LightGBM's own sockets.

**Cost.** Those counts in the model's text are rank 0's.

**Test.** `test_all_ranks_and_a_rerun_get_one_model`.

**Case.** `python/lightgbm-uneven-shards-lose-model`.
