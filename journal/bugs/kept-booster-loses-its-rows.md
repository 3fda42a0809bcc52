# Some LightGBM ranks lost the training booster that they asked to keep

**Found by** a reading of the LightGBM connector.

**How it showed.** With `keep_training_booster=True`, unequal shards and a tree with no split, `eval_train` failed on the ranks other than
0. LightGBM's `update` on a reloaded booster ends the process with SIGSEGV.

**Cause.** Those ranks reloaded their model to take rank 0's count of rows for that tree.

**Fix.** No rank reloads under that option.

**Cost.** The models' texts can then differ in that count, which no prediction uses.

**Tests.** `test_every_rank_keeps_its_training_booster_although_a_tree_has_no_split`.
