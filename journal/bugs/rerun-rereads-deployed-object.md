# A named worker's read of a deployed object was not recorded

**Found by** the independent test of the Redis port and deployed types (`ports/rerun-rereads-deployed-object`).

**How it showed.** A worker read a tally, cleared it and was killed. Its rerun read the present 0, so five confirmed votes were in no object.

**Cause.** Both clients' `read`, which calls a method by name, was built for tools and never kept a record. The manual shows it as Python's way to read a deployed object.

**Fix.** It is a read like any other: numbered for a named client, and allowed in a chain. The system's objects stay unrecorded. So does a built-in method that is no read, so that the node still refuses it.

**Cost.** Such reads take numbers and room, unless they go through `unrecorded()`. A client cannot tell a deployed method's kind, so a named worker's `read` of one that changes its object now runs it, once.
A worker of 0.5.0 that made calls after such a read gets `DIVERGED` when it is rerun across the upgrade. The read left no trace, so the upgrade can neither give its result nor list the worker.

**That refusal has no fix.** Take two clusters of 0.5.0 whose tallies held 5 and 7. In each a worker reads the tally, clears it and dies. Once the voters' results
have been freed and the logs cut, both hold the same state, but one rerun must be given 5 and the other 7. To read the present instead, as 0.5.0 did, gives 0,
which is this bug. So a refusal is the only right answer. `test_so_does_one_that_the_first_run_made_as_release_0_5_0_did` is expected to fail.

**Tests.** `NamedClientTest.aReadByNameIsNumberedLikeAnyOther`, and `test_a_read_by_name_gives_a_rerun_its_original_result`.
