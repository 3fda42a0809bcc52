# A worker whose cluster had gone never left

**Found by** an independent test of runs.

**How it showed.** A launched worker stayed for ever after its cluster had been stopped, even past its `--seconds`.

**Cause.** A run's own calls have no deadline, so that they outlast an outage, and a worker looked at its time only between them.

**Fix.** A thread reads from the cluster now and then. It closes the worker's client, which ends all those calls, if the cluster stays silent up to the time limit and for five seconds at least.
For a launched worker, which its driver would replace, five minutes of silence also suffice. A worker that the user started without a limit still waits.
A deadline on each call was rejected, since it would throw away the result of a call that outlasts the limit in a healthy cluster.

**Cost.** A read every 30 s, and more often near the limit. After an outage of over five minutes, the calls that launched workers were making are made again.

**Tests.** `test_a_worker_whose_cluster_has_gone_leaves_at_its_time_limit` and `test_a_launched_worker_whose_cluster_has_gone_leaves_without_a_time_limit_too` in `python/tests/test_run_drivers.py`.
