# After an abort, callbacks got a made-up tree

**Found by** the independent test of the Python client and LightGBM.

**How it showed.** A callback that saved the model saved a last tree that the training never made.

**Cause.** No exception can pass through LightGBM, so after a failure the connector makes up collectives until the iteration ends. It looked at the
failure only before the next one.

**Fix.** A callback that comes before all others ends the training there.

**Test.** `test_no_callback_sees_a_tree_that_was_made_up_after_an_abort`.

**Case.** `python/lightgbm-callback-gets-made-up-tree`.
