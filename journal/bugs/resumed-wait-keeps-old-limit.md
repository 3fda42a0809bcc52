# A resumed wait kept its first request's limit

**Found by** the independent test of the Java client.

**How it showed.** A `poll` of 8 s ended after 2, and an `await` of 1 s never did.

**Cause.** A group sets a wait's limit from its first copy.

**Fix.** A wait that ends before the new request's limit is made afresh. One that outlasts it gets a copy with a limit of 0, which ends
it.

**What else was considered.** Withdrawing the call and making it again does not work for an arrival, and loses a taker its place.

**Cost.** Such a wait ends 200 ms late.

**Tests.** `ResumedWaitsTest` and `WithdrawalsTest.aCopyWithNoTimeLeftEndsAWaitThatHadNoLimit`.

**Case.** `java/resumed-wait-keeps-old-limit`.
