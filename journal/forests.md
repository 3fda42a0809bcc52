# Forests with scikit-learn's interface

**Problem.** The model must not depend on the workers, and the estimators must pass `check_estimator`.

**The bootstrap.** That check requires a whole weight to equal a repeated row, in any order of rows.

| Option | Verdict |
|---|---|
| Draw by a row's position | It cannot pass the check. |
| Draw by a hash of the row | It passes, but equal rows are drawn together. With a few distinct rows, each tree would lose over a third of them. |
| **Draw by that hash and the row's number among its equals, with a weight as several rows** | Chosen. Without weights it is the usual Poisson bootstrap. Rows with large weights are hardly ever out of bag. |

**Sums.** Muster adds doubles exactly, but a shard's own sum rounds, so the model would depend on the sharding. Each row's amounts are instead
rounded once to 64-bit integers, scaled so that the whole table fits. Shards can then be as many as the workers, and one process gives the same model.
An unweighted classifier counts in 32 bits.

**Who drives the levels.** One long call for each worker would need no driver, but every time limit would count as a death of that call. So the
driver submits short calls for each pass. Trees are never sent: each pass's decisions are stored, and the driver and every worker apply them to their own
copies. A new worker or driver replays them.

**Imports.** The code of levels lies outside `muster.sklearn`, so its workers do not import scikit-learn.

**Whole trees on small data.** Five hundred trees on `letters` took 9.3 s on eight busy cores, beside scikit-learn's 2.7. A timeline showed that workers spent half
their time storing results. Each tree's array of 26 classes, mostly zeros, was stored by three calls of its own, and the driver fetched and freed them one by one. Results
are now compressed and stored whole, batches shrink towards the end (64 calls for 167), and workers import while the rows are sent. Together these gave 4.0 s, and they were
not timed apart. What remains is mostly the 1.3 s in which each worker imports scikit-learn, which its own threads do not pay.

So a driver whose workers are local now grows such a forest on its own threads, if a count of cells puts it under about ten seconds. The 500 trees then took 3.1 and 7.5 s
beside scikit-learn's 3.5 and 6.7, on a busy machine. Forking workers from the driver would also save the imports, but is unsafe beside its threads, and was not built.
