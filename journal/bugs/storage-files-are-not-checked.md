# Files under `storage=` were neither synced nor checked

**Found by** the independent test of runs and forests, by reading.

**How it showed.** A file that a power cut had left full of zeros would have been given to calls as their data.

**Cause.** Only its length was compared.

**Fix.** Local files and their folders are synced, and all large data is compared with its digest when it is read. `cancel` also deletes the run's
folder.

**Cost.** Each read is hashed, which took 13 ms for 20 MB.

**Tests.** `test_files_are_synced_and_checked_and_go_when_the_run_is_cancelled` in `python/tests/test_run_drivers.py`.
