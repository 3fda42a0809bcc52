# A rerun's `release` succeeded where the first run's had failed

**Found by** a review of the manual's caveats.

**How it showed.** A worker's `release` got `LEASE_LOST`. Its rerun's returned true, so a program that acted on the answer diverged.

**Cause.** The record of a released item did not hold the answer.

**Fix.** Its third element says whether the caller was told `LEASE_LOST`, and a replayed `release` answers alike. Records of 0.5.0 have false there,
and replay as they did.

**Cost.** A call that follows an asynchronous `release` waits for its answer.

**Tests.** `ReceivingRerunsTest`, and the trace of a step's lost item.

**Python's client** has the same fix, shown by `test_a_reruns_release_is_told_that_the_lease_was_lost` in `python/tests/test_places.py`.
