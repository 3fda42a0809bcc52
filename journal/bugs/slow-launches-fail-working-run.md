# Slow launches failed a working run

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/slow-launches-fail-working-run`.

**How it showed.** Every launch brought a worker after 31 s, yet all futures failed after eight of them.

**Cause.** A worker that came after its launch had been given up did not reset the count of failures.

**Fix.** Workers count their arrivals. Any arrival, or any worker at work, resets the count.

**Tests.** `test_launches_that_are_all_late_do_not_fail_a_run` in `python/tests/test_run_calls.py`.
