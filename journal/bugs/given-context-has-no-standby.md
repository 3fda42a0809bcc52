# A client that was given an `SSLContext` had no standby

**Found by** the fix for [calls that hold the GIL](long-compiled-call-fails-as-ten-deaths.md), which left it open.

**How it showed.** Such a client held a permit through a compiled call of 14 s, and got `LEASE_LOST`.

**Cause.** A context cannot be pickled, so the standby was not told of its client's leases.

**Fix.** The standby builds a context with the same authorities, checks, versions and ciphers. The system's authorities are named by their file, since they would not fit in a datagram.

**Still open.** Python does not reveal a context's key, its revocation lists or its trusted certificates that are no authorities, and a subclass may make checks of its own.
A standby cannot connect for those, and must not send the token with fewer checks.
A frozen executable has no interpreter to start. Starting the executable again would repeat whatever the program does before it imports the client.
A plain `fork` was tried by itself: the child at once finalizes other threads' local data, which deleted a `TemporaryDirectory` that the parent was using. Green threads would also go on in it.

**Cost.** The context is read up to once a second while leases are granted or renewed.

**Tests.** `test_a_client_that_was_given_a_context_has_a_standby` and `test_the_standbys_context_trusts_no_more_than_the_clients` in `python/tests/test_security.py`.
The frozen variant of `test_a_short_lease_of_a_task_is_kept_too` in `python/tests/test_standby.py` is expected to fail.
