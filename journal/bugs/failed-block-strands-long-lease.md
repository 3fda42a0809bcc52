# A Python block that raised during a break stranded its long lease

**Found by** the independent test of the clients, in the case `clients/failed-block-strands-long-lease`.

**How it showed.** A block with a time to live of an hour raised while the network was away for 3 s. Its permit and item were out of reach for the hour, and `close` was clean.

**Cause.** The block gave its release one second and swallowed the error, and the client then forgot the call.

**Fix.** A `release` or `confirm` of the client's own lease passes that lease to the client, which keeps the call under way after its caller has gone. If the lease has a long term, `close` waits for the call, and throws if it does not get through. The client remembers its latest 65,536 long leases, since others may end them unseen.

Java sent such a call for only ten seconds, and now does the same. It remembers each long lease until its term has passed.

**Cost.** Such a call that misses its deadline has an unknown outcome even if it was never sent.

**Tests.** `test_a_lease_stays_with_its_holder_or_is_ended_or_is_reported` in `python/tests/test_ownership.py`, and `test_a_release_that_fails_is_reported_and_hides_no_other_error`. Java has `ItemOwnersTest`. The simulator's `LeaseContest` had required a clean `close` in this case. It now allows an error while a `release` or `confirm` of a day's lease has no outcome.
