# joblib's backend ran twice `n_jobs` calls at once

**Found by** the independent test of the clients, in `clients/joblib-passes-n-jobs`.

**Cause.** joblib submits ahead, and counts on a pool of that size to hold the rest back.

**Fix.** The backend holds batches back when `n_jobs` is below the run's workers.

**Cost.** With such an `n_jobs`, each batch waits for a round trip after the last.

**Test.** `test_run_surroundings.py::test_joblib_submits_no_more_calls_at_once_than_n_jobs`.
