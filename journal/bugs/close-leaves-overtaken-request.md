# Python's `close` left a request that its release had overtaken

**Found by** `python/tests/test_interrupts.py`, whose variant `asyncio alone` failed once at a load average of over 500.

**How it showed.** An `acquire` was given up and its client closed cleanly, but the permit was not free.

**Cause.** A release can reach its object before the request that it is to end, as when a failover makes the client send both again. The release then gets `LEASE_LOST`.
An open client released again when the grant came. A closing one stopped at the release's answer, so the grant was held until it expired. Java already waited.

That this caused the one failure is an inference. One of its two interrupts lay in a line that runs only after a second without a call, so the machine had stalled. With the `acquire` held back until its release was answered,
the permit stayed held in 10 of 10 trials on real nodes, and in none after the fix. With no delay, 896 trials that aimed at the failure's two lines, with a further interrupt up to 55 calls later, all passed.

**Fix.** As in Java, a release that fails is followed by a copy of the request with a wait limit of 0. Closing waits for its answer, and releases any grant. The test is unchanged.

**Cost.** Such a `close` takes up to two more round trips, within the same ten seconds.

**Test.** The trace "closing waits for a request that its release has overtaken", which both clients play. Python fails it without the fix.
