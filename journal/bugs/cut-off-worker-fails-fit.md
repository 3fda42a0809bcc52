# One worker that had been cut off failed the whole fit

**Found by** the independent test of a forest's machinery (`chores/one-cut-off-worker-fails-fit`).

**How it showed.** A worker lost the network for 75 s, and the others carried on. When it came back, `fit` raised its `NOT_SENT`. The driver failed likewise when all nodes were down for that long.

**Cause.** A forest's driver and workers called the cluster with the usual deadline of 30 s. A call that was never sent ends as on a closed client, so it was not repeated.

**Fix.** Both use a client with no deadline, as the run's own objects do.

**Cost.** A fit now waits for as long as its cluster is away, as a run's calls do.

**Test.** `test_a_cut_that_outlasts_the_usual_deadline_changes_nothing` in `test_forest_outages.py`.
