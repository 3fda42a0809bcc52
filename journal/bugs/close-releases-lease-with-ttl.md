# `close` released a lease that had a time to live

**Found by** the independent test of the clients, in its case `clients/close-releases-lease-with-ttl`.

**How it showed.** One client acquired a permit, and another gave the lease ten minutes. When the first closed, a third got the permit at once.

**Cause.** A client knows only of the terms that it gave itself, and `close` sent `release` for all other leases.

**Fix.** `close` sends the new method `let-go`, which spares a lease that has a term. A request that is given up still sends `release`, since nobody
else knows its number.

**Tests.** `GroupLeasesTest.lettingGoEndsOnlyALeaseWithoutATerm` and `LeaseStoriesTest.closingSparesALeaseThatAnotherClientGaveATimeToLive`.

**Python's client** has the same fix, shown by `test_closing_leaves_a_lease_to_which_another_client_has_given_a_time_to_live` in `python/tests/test_leases.py`.
