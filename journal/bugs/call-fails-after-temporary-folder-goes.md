# A call failed once the folder of its submission had gone

**Found by** the independent test of the fixes of runs, before any release had the bug.

**How it showed.** A call of `pow` that was submitted in a temporary folder ended with `FileNotFoundError`. Workers also lost what their calls had added to `sys.path`.

**Cause.** A local worker had to enter the folder of the driver, and replaced its whole path.

**Fix.** Such a call runs in a deleted folder. Staying in the last folder was rejected, since relative paths would silently lead to other files. Entries that calls added stay, at the end of the path.

**Tests.** `test_a_call_whose_folder_has_gone_fails_only_if_it_uses_the_folder` and `test_a_worker_keeps_what_its_calls_added_to_its_path` in `python/tests/test_run_calls.py`.
