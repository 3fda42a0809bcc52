# Closing left a chain's take that followed a call on a lease

**Found by** the independent test of the fixes to closing and the Redis port. Release 0.3.0 has it too.

**How it showed.** A named worker gave up the chain `release, take` and closed, in Java with no error. An item that was put later went into its record.

**Cause.** A withdrawal sends the chain again. The recorded `release` was answered with `CONFIRM`, at which a chain stops, so the take never heard.

**Fix.** The withdrawal of any call on a lease gets the recorded result, and the chain goes on. Neither client hands such a chain's results to a caller, since they are unconfirmed.

**What failed.** The independent test of the last fixes found two ways in which the first version did hand one over. A relay asks for a record by a withdrawal too, so only those with an attempt now skip `CONFIRM`.
And the calls of a Python chain could still be asked for their results, so such a chain now ends for its caller when closing begins.

**Cost.** If such a chain is served just as another thread closes its client, only a rerun gets the item, and `close` says so.

**Test.** `test_closing_withdraws_a_take_that_follows_a_call_on_a_lease`. `test_closing_hands_a_reruns_chain_no_lease_of_its_earlier_run` and `WithdrawalsTest.aRelayThatAsksForTheRecordOfARenewalIsToldToHaveItConfirmed` show those two. Java's guard has no test.
