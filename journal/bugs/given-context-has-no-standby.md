# A client that was given an `SSLContext` had no standby

**Found by** the fix for [calls that hold the GIL](long-compiled-call-fails-as-ten-deaths.md), which left it open.

**How it showed.** Such a client held a permit through a compiled call of 14 s, and got `LEASE_LOST`.

**Cause.** A context cannot be pickled, so the standby was not told of its client's leases.

**Fix.** The standby builds a context with the same authorities, checks, versions and ciphers. The system's authorities are named by their file, since they would not fit in a datagram.

Python does not reveal a context's revocation lists or its trusted certificates that are no authorities, a subclass may make checks of its own, and some lists of authorities are too long.
For those the client notes the certificate that each of its handshakes accepted, and the standby trusts exactly these. So it sends the token to nobody who has not passed the context's checks.
All nodes share one certificate, so that covers a failover too, but not a certificate that is renewed during the very call.

**Still open.** Python has no way to read a context's private key, so no other process can pass a proxy that demands a client certificate. Muster's nodes demand none.

A frozen executable has no interpreter to start, which leaves these ways to run Python without the holder's GIL.

| Way | Why not |
|---|---|
| Start the executable again | It repeats whatever the program does before it imports the client. Only a call at the program's top, like `multiprocessing.freeze_support`, could prevent that, and it would be a new feature. |
| Fork at the first lease | Tried. The child at once finalizes other threads' local data, which deleted a `TemporaryDirectory` that the parent was using. Green threads would also go on in it. |
| Fork as the client is imported | Not tried. It has the same faults unless the program has no thread yet, serves no forked child, and gives a process to programs that hold no lease. |
| An interpreter with its own GIL | Not tried. It is private before Python 3.14, and lacks the importer that the executable sets up. |

**Cost.** The context is read up to once a second while leases are granted or renewed.

**Tests.** `test_a_client_that_was_given_a_context_has_a_standby`, `test_a_context_that_cannot_be_copied_passes_on_only_what_it_has_accepted` and `test_the_standbys_context_trusts_no_more_than_the_clients` in `python/tests/test_security.py`.
The frozen variant of `test_a_short_lease_of_a_task_is_kept_too` in `python/tests/test_standby.py` is expected to fail.
