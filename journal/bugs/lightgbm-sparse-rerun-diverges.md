# With sparse features, a rerun on other cores was refused

**Found by** the independent test of the clients and connectors (`lightgbm-sparse-rerun-diverges`).

**How it showed.** A killed rank that ran again with one thread in place of two got `DivergedError`, and the other rank waited.

**Cause.** A rerun took its first run's threads only with GOSS or `force_row_wise`. But with sparse features and widely spread weights, LightGBM's own
model depends on the threads too.

**Fix.** Every rerun takes its first run's threads.

**Cost.** A rerun on a smaller machine has more threads than cores.

**Tests.** `test_a_rerun_on_other_cores_adds_up_sparse_features_alike`.
