# A restarted standby knew none of the leases that were held

**Found by** the independent test of clients, leases and checkpoints, in the case `restarted-standby-forgets-leases`.

**How it showed.** All of a job's processes got SIGTERM. The program handled it, and later kept the GIL for 16 s. A rival got its permit.

**Cause.** The standby died of the signal, and its successor was told only of later grants.

**Fix.** The standby ignores the signals that schedulers send, since it ends with its holder anyway. The holder keeps what it has told, and tells it all to a new standby. One that is killed with SIGKILL is replaced at the holder's next grant or renewal, which needs the GIL.

**Cost.** The holder keeps one message for each lease.

**Tests.** `test_no_lease_goes_without_a_standby` in `python/tests/test_standby.py` sends the standby SIGTERM and SIGKILL.
`test_a_lease_outlasts_a_standby_that_is_killed_while_the_gil_is_held` is expected to fail.
