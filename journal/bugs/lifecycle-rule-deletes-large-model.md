# The advised lifecycle rule deleted a large model's trees

**Found by** reading the manual's admissions (A100). It has no case.

**How it showed.** The trees beyond 1 GiB, and large predictions out of bag, stayed beside the working files, in a folder that no rule on a prefix could tell from those. A pickle silently lacked such predictions.

**Cause.** The folder's name was that of the working files, with `-trees` after it.

**Fix.** The name now begins with `model-of-`, and the advised rule covers only `PREFIX/muster-`. A folder outside `storage=` would need rights that the manual never asked for, and the driver's disk may be far smaller than the model.
Pickling fetches the predictions, and warns if their folder is gone.

**Cost.** A rule on the whole prefix must be narrowed, which is an upgrade step. A pickle of such a model is larger.

**Tests.** `test_a_large_model_lies_apart_from_the_working_files_and_is_checked` in `test_forest_losses.py`, and `test_many_rows_predictions_out_of_bag_stay_out_of_the_drivers_memory` in `test_forest_front.py`.
