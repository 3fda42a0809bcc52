# `close` gave up its releases after one second

**Found by** `python/tests/test_interrupts.py`, whose variant `blocking parties` failed once at a load average of about 100.

**How it showed.** A `poll` was interrupted and its client closed. Another client's `poll` then found the queue empty.
The failure was first blamed on the commit "Leave no Python lease without a standby", which was taken back. That guess was wrong, since a `poll` runs none of its code.
Without that commit, 24 copies of the variant ran for five minutes on two cores, while nodes were paused for up to 1.3 s. The check failed 11 times.
Each time `close` had taken 1.0 s, and the item came back 9 to 12 s later.

**Cause.** Both clients gave releases one second at `close`, as they do receipts. A slow connection or an election then left the item or permit held until its lease expired, though the manual says that `close` releases it.

**Fix.** `close` waits for a release for a lease's term, after which the release is needless, or for the client's deadline if that is shorter. The test is unchanged, and the standby's commit is back. The same five minutes then brought no failure.

**Cost.** A client that holds a lease takes ten seconds to close if its cluster is away.

**Tests.** The trace "closing waits for a release for as long as its lease could last" in `docs/protocol-traces.txt`, which both clients play.
`LeasesTest.closingReleasesHeldLeasesButWaitsOnlyATermForThat` replaces a test that pinned the one second.
