# A named worker that passed a set to `get_all` could not be rerun

**Found by** the independent test of the clients and connectors, as `callers/get-all-of-a-set-diverges`.

**How it showed.** 29 of 30 reruns got `DIVERGED`, with a Python `set` or Java's `Set.of`. The first run passed, so it showed only after a worker had died.

**Cause.** The keys were sent in the set's order, which differs in each process, and a call's fingerprint covers its bytes. `put_all` of a set did the same.

**Fix.** Both clients sort a set that promises no order, for both calls. Any order is right for its `put_all`, so that is served and not refused. Lists, a dict's keys and Java's linked and sorted sets keep their orders, so 0.7.0's records of those still match.

**Cost.** A worker that 0.7.0 left half done after such a call gets `DIVERGED` there, even if its set's order happened to be fixed, as a Java `HashSet`'s often is.

**Tests.** `test_a_rerun_under_another_hash_seed_sends_its_sets_as_the_first_run_did` and `NamedClientTest.aSetIsSentInOneOrderInEveryProcessAndAnyOtherCollectionInItsOwn`.
