# joblib's backend kept a run that had been closed

**Found by** the full check, in which two tests of joblib failed if a test of forests had run before them in the same process.

**Cause.** A run was withdrawn from joblib by its executor and its number of workers, so it stayed if that number had been changed. Entering a closed run's block also offered it again, for good.

**Fix.** A run is withdrawn by its executor alone, and a closed one is not offered.

**Test.** `test_joblib_forgets_a_closed_run_that_was_changed_or_entered_again`.
