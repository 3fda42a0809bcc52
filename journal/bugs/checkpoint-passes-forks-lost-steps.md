# A checkpoint covered lost steps that the worker's forks had made

**Found by** the independent test of the core, as `checkpoint-passes-forks-lost-steps`.

**How it showed.** A pool of forks made four steps, and their group went back to snapshots of its disks. The worker's checkpoint was stored, and a rerun skipped the steps with no alarm.

**Cause.** Each process kept its own eras, so the [check before a checkpoint](checkpoint-passes-lost-call.md) knew neither the groups nor the indices that the forks had seen.

**Fix.** A process with a named client opens a file in memory before it forks. Each fork writes there the highest index that it has seen in each era, before its caller gets the result.
A checkpoint takes those in as the run's own, so it asks their groups, and holds the answer until every question is settled (`fork_results.py`).

**Cost.** Two system calls for each result in a fork, one descriptor in the process, and 84 bytes for each fork and era, which every checkpoint reads. A fork that closes the descriptor counts as a pickled copy.

**Tests.** `test_and_so_have_those_that_its_copies_used` in `python/tests/test_eras.py`.

## Pickled copies and others' tasks: no fix exists

A copy on another machine makes a step and ends, and then the whole cluster goes back to before that step. Nothing that the original's client can reach now differs from a run in which the step was never made,
whose checkpoint must succeed. The same holds for a task's writes, if the worker never heard from their group. Copies could leave their indices in the cluster, which would catch a loss that spares that group.
It was not built, since it doubles every step's calls and needs room, and still misses the plainest case. That test's cases with a pickled copy are expected to fail.
