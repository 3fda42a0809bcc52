# `Run` executed a program's lazy modules

**Found by** the tester of the fixes to runs, in the case `v-runs-run-loads-lazy-modules`. It was never released.

**How it showed.** `muster.Run` raised `ModuleNotFoundError` for an optional module that no call used.

**Cause.** [The first fix for `%autoreload`](autoreload-leaves-workers-old-code.md) looked into every module, and compared its values' types with `==`.

**Fix.** Nothing looks into modules now.

**Test.** `test_a_run_loads_no_lazy_module` fails without it.
