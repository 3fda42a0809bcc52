# A run got no new worker once the node that it was given had died

**Found by** the independent search for the clients' mistakes elsewhere, in the case `kin/run-gets-no-worker-after-node-dies`.

**How it showed.** The driver and its worker moved to another node. When the worker died, its replacement could not join, and the run failed.

**Cause.** The workers' event was made once, from the given addresses.

**Fix.** The event is made anew for each worker, and has `known_nodes`, which the worker's client takes as learned and not as given.

**Tests.** `test_a_run_gets_new_workers`, for local and launched workers, in `python/tests/test_copies.py`.
