# A large attempt over a slow link was staged for ever

**Found by** the independent test of sets of tasks.

**How it showed.** With a link of 4 MB/s, a task that stored 50 MB was not done after a minute and 210 MB, and its lease had lapsed four
times.

**Cause.** Renewals waited behind the part on the client's one connection. The lease lapsed, the set gave up the first part, and the worker
began again.

**Fix.** A renewal that is unanswered when the next is due makes the client renew on a second connection. Using one always, as Python's
`AsyncClient` must, would double a fleet's connections, and that connection knows only the addresses that the client was given.

**Cost.** A second connection while a client's own is slow. A lease has a third of its time left when that is first used.

**Tests.** `test_a_large_attempt_over_a_slow_link_is_sent_once` and `TasksTest.aSlowClusterHasOneRenewalAtATimeOnEachOfTwoConnections`.

**Case.** `sets/slow-link-stages-for-ever`.

**Seen since.** Python's `test_a_large_attempt_over_a_slow_link_is_sent_once` failed once on e1164435, at a load of over 200 on 32 cores: part of the attempt
was sent again. The cause has not been traced, and the test is unchanged.
