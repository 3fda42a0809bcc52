# Java: completing a future from outside lost items and permits

**Found by** the independent test of the Java client, the independent check of a record of both clients' requests, and the second
independent test of the clients and connectors.

**How it showed.** After `completeOnTimeout`, `completeAsync`, `obtrudeValue` or `obtrudeException`, the next item or lease went to a
future that was already done, and `close` was clean.

**Cause.** Only `cancel` and `completeExceptionally` gave the call up.

**Fix.** Every way of completing the future gives the call up first. If the engine has the outcome already, that wins.

**Cost.** `complete` returns false in that short time, before the future is done.

**Tests.** `GivenUpWaitsTest` and `ClosingTest.anItemThatComesAfterCompleteOnTimeoutIsPutBack`.

**Case.** `java/complete-on-timeout-loses-items`.
