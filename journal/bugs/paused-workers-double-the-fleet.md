# Paused workers doubled the fleet

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/paused-workers-double-the-fleet`.

**How it showed.** After a pause of 14 s, four workers began calls at once in a run of two.

**Cause.** A worker never looked at its place again.

**Fix.** It renews its place before each call, and leaves if that is lost and no other is free.

**Cost.** A launched worker makes one more round trip for each call.

**Tests.** `test_a_worker_whose_place_has_gone_to_another_begins_no_more_calls` in `python/tests/test_run_calls.py`.
