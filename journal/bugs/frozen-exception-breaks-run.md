# A frozen exception broke its run

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/frozen-exception-breaks-run`.

**How it showed.** One call raised a frozen dataclass, and all other futures failed.

**Cause.** The thread that collects results assigned the exception's cause.

**Fix.** The cause is set past the class's own `__setattr__`, and whatever loading an outcome raises goes to that future alone. joblib also assigns to
exceptions, so it gets a `RuntimeError` whose cause is the frozen one.

**Tests.** `test_an_odd_exception_or_result_fails_only_its_own_future` in `python/tests/test_run_calls.py`.
