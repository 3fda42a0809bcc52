# The order of two keyed confirms made a Python rerun diverge

**Found by** the independent test of clients, leases and checkpoints, in the case `order-of-keyed-confirms-diverges`.

**How it showed.** Two jobs received under keys inside a numbered `receive`, and confirmed after it. A rerun that confirmed in the other order got `DIVERGED`. 0.5.0 did the same.

**Cause.** A confirm takes its item out of those held before it enters the program's order. So the last one counted as a step outside any item, and added its key to the next numbered call's fingerprint.

**Fix.** A confirm adds no key, as in Java.

**Cost.** A Python worker of that shape which began under 0.5.0 must finish under that release's client, or its rerun diverges.

**Tests.** `test_keyed_confirms_may_come_in_another_order` in `python/tests/test_reruns.py`.
