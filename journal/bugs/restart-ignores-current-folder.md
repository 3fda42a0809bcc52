# A restarted driver's call got the result of a call in another folder

**Found by** the independent test of clients, in the case `restart-ignores-current-folder`.

**How it showed.** A driver counted `rows.txt` in one folder and was killed. Its restart got that count for another folder.

**Cause.** Local workers follow the driver's current folder, but a call's key had only its pickle.

**Fix.** Unless the run launches its workers, the key has the current folder too.

**Cost.** Such a driver makes all its calls again if it is restarted in another folder.

**Tests.** `test_a_result_is_not_reused_in_another_folder` in `python/tests/test_run_drivers.py`.
