# `Run` executed a program's lazy modules

**Found by** the tester of the fixes to runs, in the case `v-runs-run-loads-lazy-modules`. It was never released.

**How it showed.** `muster.Run` raised `ModuleNotFoundError` for an optional module that no call used.

**Cause.** [The first fix for `%autoreload`](autoreload-leaves-workers-old-code.md) looked into every module, and compared its values' types with `==`.

**Fix.** Nothing looks into modules now. That also ends a `stat` of every module at each `submit`, which took 14 ms with 1,500 of them (`v-runs-submit-stats-every-module`).

**Test.** `test_a_run_loads_no_lazy_module` fails without it.
