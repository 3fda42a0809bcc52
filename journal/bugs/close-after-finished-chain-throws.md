# Java: `close` threw on the shared I/O thread

**Found by** the independent test of the Java client, and the independent check of a record of both clients' requests.

**How it showed.** A given-up chain with a take had finished by the time it was withdrawn. `close` then threw about ten times, and
reconnected until its limit (also close-after-chain-throws-on-io-thread).

**Cause.** A finished chain had no current operation, and the client asked for it.

**Fix.** A finished chain's current operation is its last.

**Cost.** None.

**Tests.** `ClosingTest.aChainThatFinishedAfterItWasGivenUpIsReportedAtOnce`.

**Case.** `java/close-after-finished-chain-throws`.
