# Finished calls' arguments filled the cluster

**Found by** the independent test of runs and forests, in its case `forests/finished-calls-arguments-fill-cluster`.

**How it showed.** One call at a time, each with 8 MB, ended with `FULL` after 30 calls.

**Cause.** Arguments were stored by their contents with no owner, so nothing could free them.

**Fix.** The driver counts the calls and shared values that hold each piece, and deletes it after the last. A fit frees its rows in the same way. A
new driver deletes earlier ones' arguments, and trims the results that failed drivers have left.

**Cost.** A large argument of calls that are made one at a time is sent each time, unless it is shared.

**Tests.** `test_an_argument_is_freed_when_the_last_call_that_has_it_ends` in `python/tests/test_run_calls.py`, and
`test_a_fit_frees_the_rows_that_it_sent` in `python/tests/test_run_forests.py`.
