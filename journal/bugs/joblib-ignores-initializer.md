# joblib's backend ignored an initializer

**Found by** the independent test of clients, in the case `joblib-ignores-initializer`.

**How it showed.** Calls that relied on an initializer gave `[1, 2]`, and `[7, 14]` under loky.

**Cause.** The backend read two options and ignored the rest.

**Fix.** It raises `ValueError`. Running the initializer was rejected, since its effects would reach the run's other calls, where loky would start new workers.

**Tests.** `test_joblibs_initializer_is_refused` in `python/tests/test_run_drivers.py`.
