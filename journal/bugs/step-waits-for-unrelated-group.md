# A step waits for a group that it does not use

**Found by** the independent test of requests against the promises: `history/step-waits-for-unrelated-group`.

**Cause.** A step or a chosen number first claims its identity at the group of its worker's name.

**Still open.** No fix exists while a key that is reused in another group must be refused, since [that needs a common group](../turns.md#groups-that-a-worker-does-not-use).

**Tests.** `UnrelatedGroupTest.stepsAreAnswered` is expected to fail.
