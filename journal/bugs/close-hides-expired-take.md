# `close` was clean though an expired take or acquire had kept something

**Found by** the independent test of earlier suspicions, and the independent check of a record of both clients' requests.

**How it showed.** A reply was lost, and the client stayed away until its record had expired. The item or the permit
(known-expired-acquire-keeps-permit) was gone, and `close` said nothing.

**Cause.** `close` looked only at results that were OK, and at calls that were still under way.

**Fix.** The client remembers each object on which an unnamed take, poll or acquire ended with an unknown outcome, until it deletes that
object, and `close` throws. The simulator's ledger has lost its excuse for such permits.

**Cost.** `close` throws even if the lease has lapsed since.

**Tests.** `ClosingTest.anAcquireWhoseCallerWasToldThatItExpiredIsReported`, and the trace of a take whose result has expired.

**In Python.** The same rule, which the trace "closing reports a take or an acquire whose outcome is unknown" shows.

**Case.** `leads/close-hides-expired-take`.
