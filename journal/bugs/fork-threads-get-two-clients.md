# A forked child's threads could each get a driver of their own

**Found by** the independent test of the clients.

**How it showed.** In 6 of 40 children a barrier of five opened for four parties, and in 6 others items were lost behind a clean `close`.

**Cause.** Two threads could both see the new process id. The second driver replaced the first, whose given-up calls nobody then resumed or withdrew. The thread that renews leases had the same race.

**Fix.** Both are chosen by one `setdefault`, which needs no lock that a fork or a signal could leave held.

**Cost.** None.

**Test.** `test_the_threads_of_a_forked_child_share_one_driver`.
