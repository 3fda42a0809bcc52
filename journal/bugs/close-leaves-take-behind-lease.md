# Closing left a chain's take that followed a call on a lease

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 has it too.

**How it showed.** A named worker gave up the chain `release, take` and closed, in Java with no error. An item that was put later went into its record.

**Cause.** A withdrawal sends the chain again. The recorded `release` was answered with `CONFIRM`, at which a chain stops, so the take never heard.

**It is open. What was tried.** In c426eb49 and 6f5e0c37, the withdrawal of a call on a lease got its recorded result, so that the chain went on. That withdrew the take in both clients.
But such a result is unconfirmed, and the independent test of the last fixes found two ways in which it reached a caller: through a relay that asks for a record, and through the calls of a Python chain.
Commit ea4b280f closed those, and the independent test of that commit found two more: a Python chain that had been given up, and Java's side-by-side calls. That was 118 wrong results in 1,680 stories.

All three commits were undone, since a lease that is believed and not held is worse than an item that waits for a rerun. A client could instead withdraw only the calls behind the `CONFIRM`. That was not tried.

**A related gap.** Java's `close` sees only the deciding answer of side-by-side calls, so it does not report an item that another of them polled. No fix was tried, and it has no test of its own.

**Tests.** `test_closing_withdraws_a_take_that_follows_a_call_on_a_lease` is expected to fail. `test_closing_hands_a_reruns_chain_no_lease_of_its_earlier_run` and
`WithdrawalsTest.aRelayThatAsksForTheRecordOfARenewalIsToldToHaveItConfirmed` catch the first two faults of the attempt.
