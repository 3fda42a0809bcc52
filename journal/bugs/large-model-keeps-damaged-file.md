# A large model kept a file that was damaged during its fit

**Found by** a new independent test of storage.

**How it showed.** One bit flipped in the file of the predictions out of bag while the fit ran. The fit returned, and `oob_decision_function_` then raised `LostError` for good. The trees beyond the first GiB had the same gap.

**Cause.** What stays in storage was copied to the model's folder unread, and the fit then deleted the bins from which it could have been made again.

**Fix.** The driver reads each copy in pieces and checks its digest. A damaged one begins another round, which keeps the sound trees.

**Cost.** At the end of a fit the driver reads once all that it leaves in storage, with at most 128 MiB under way. That was not timed on S3. Checks on the workers would be quicker for a vast forest, but need a stage of their own.

**Test.** `test_a_large_model_keeps_no_file_that_was_damaged_during_its_fit` in `test_forest_losses.py`.
