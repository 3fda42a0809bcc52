# Adding up sparse merge-alls killed nodes

**Found by** the independent test of merges, barriers and allreduce.

**How it showed.** 72 workers made rounds of a `merge-all` of 1 MB on heaps of 512 MiB, and up to three nodes ran out of heap.

**Cause.** A total's size was checked only before an addition. One addition turned 16 MB of sparse terms into 129 MB of dense sums, and a
buffer of that size was then made and kept.

**Fix.** A partial result says what an addition would take. No sum passes 34 MiB, and one that more than doubles must first find room among
what its combiner holds. A total that is sent keeps only its encoding. Nothing that is logged applies differently, so there is no gate.

**Cost.** Such calls are added up less, and take more of the log.

**Tests.** `CombinedRunsTest.sparseTotalsDoNotBecomeDenseWithoutRoom`.

**Case.** `rounds/combined-sparse-merge-alls-kill-nodes`.
