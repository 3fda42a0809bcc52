# A task that was handed back in an outage counted as a death

**Found by** the independent test of the core, as `core-hand-back-in-outage-aborts-set`.

**How it showed.** All nodes were down for 12 s, and workers handed their tasks back meanwhile. Their sets of one attempt were aborted for deaths that never were, and a failed body's error was lost.

**Cause.** Both clients gave `release`, `fail` and the last `finish-all` up after one lease, "since it has lapsed by then". But a lease's clock stands still in an outage.

**Fix.** The worker still waits only that long, but its client goes on sending the same call until it is answered or the client has closed.

**Cost.** Those calls stay in memory through an outage. A worker that exits before the cluster is back still looks dead.

**Tests.** `test_a_task_that_ends_in_an_outage_is_handed_in_however_long_that_lasts`, and its twin in `TasksTest`.
