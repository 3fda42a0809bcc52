# Queued calls blocked their own run

**Found by** the independent test of runs and forests, in its case `forests/queued-calls-block-their-own-run`.

**How it showed.** Under a quota of 16 MiB, 200 calls of 200 kB left the worker no room to begin or finish one.

**Cause.** Calls entered the cluster without bound.

**Fix.** Calls wait in the driver, since a `submit` that blocked would deadlock programs. They queue in the cluster up to an eighth of its room.
Beyond that, one enters only when all before it have begun, so calls that wait for each other still meet. A writer that is refused deletes what it has
written before it waits. Without a quota, only a refusal shows the cluster's room, and the run then keeps less for a minute.

**What failed.** Fixed bounds of 32 MiB of calls and 64 MiB of results filled nodes with heaps of 256 MiB. Fifty calls that took and returned 8 MB
needed 96 s, and 28 s once refusals were heeded.

**Cost.** Waiting calls take the driver's memory. Under a quota, the driver asks every group for its usage each second.

**Tests.** `test_ten_quotas_of_arguments_pass_through_a_run` and `test_calls_leave_room_for_the_programs_own_objects` and
`test_kept_results_make_way_in_a_cluster_that_is_full` in `python/tests/test_run_calls.py`.
