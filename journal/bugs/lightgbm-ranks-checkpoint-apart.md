# Ranks checkpointed at different iterations

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** With default parameters and no fault, three ranks got `DivergedError` and one waited for ever.

**Cause.** Each rank counted its own share of the bins toward the next checkpoint, and the shares differ.

**Fix.** Only histograms count, and those have one size on all ranks.

**Test.** `test_ranks_with_unequal_shares_of_the_bins_checkpoint_together`.

**Case.** `python/lightgbm-ranks-checkpoint-apart`.
