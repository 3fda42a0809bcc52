# A repeated arrival was said not to have happened although its first try counted

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A named party's `reduce` missed its deadline. The repeat could not be sent, and failed as `NOT_SENT`.

**Cause.** The repeat is a new call, and knew nothing of the first.

**Fix.** The client remembers the hash of such an arrival until an equal one succeeds. Meanwhile a failure that does not come from the
object is an unknown outcome.

**Cost.** A number for each arrival that is never repeated.

**Tests.** `ResumedWaitsTest.aNamedArrivalThatCannotBeSentAgainMayStillCount`.

**In Python.** The same rule, which the trace "the repeat of a named arrival is not told that it did not happen" shows.

**Case.** `record/repeated-arrival-said-not-to-happen`.
