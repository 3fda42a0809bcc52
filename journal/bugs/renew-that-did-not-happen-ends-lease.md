# A call that did not happen ended its lease

**Found by** the independent test of the clients, in its case `clients/renew-that-did-not-happen-ends-lease`.

**How it showed.** During a break of three seconds, a `renew` with a time to live or a `confirm` was said not to have happened. Ten seconds later
another worker had the permit or the item.

**Cause.** The client stopped renewing as soon as the call was asked for.

**Fix.** Renewals go on until the call has succeeded, and a refusal changes nothing. A `confirm` or `release` that is given up passes the lease to the
client, which goes on sending it and reports an unknown outcome. To go on renewing instead would keep a permit for ever once a `release` in a
`finally` had timed out.

**What failed.** At first a repeat took over the call that had been given up, with its answer. `LeaseLedger` refused that in the simulator: a repeated
`release` returned true after another worker had been given the permit. A repeat now only cancels the first call's further copies.

**Tests.** `LeaseStoriesTest.aRenewThatDidNotHappenLeavesTheLeaseRenewed`, `aReleaseThatIsRefusedLeavesTheLeaseRenewed` and
`aConfirmThatWasGivenUpHasAnUnknownOutcomeWhichItsRepeatLearns`.

**Python's client** has the same fix, shown by `test_a_lease_stays_with_its_holder_or_is_ended_or_is_reported` in `python/tests/test_ownership.py`.
