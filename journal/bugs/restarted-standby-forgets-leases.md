# A restarted standby knew none of the leases that were held

**Found by** the independent test of clients, leases and checkpoints, in the case `restarted-standby-forgets-leases`.

**How it showed.** All of a job's processes got SIGTERM. The program handled it, and later kept the GIL for 16 s. A rival got its permit.

**Cause.** The standby died of the signal, and its successor was told only of later grants.

**Fix.** The standby ignores the signals that schedulers send, since it ends with its holder anyway. The holder keeps what it has told, and tells it all to a new standby.

That needs the GIL, so at first a standby that got SIGKILL during a long call was not replaced in time. Now each standby has an understudy: a shell that holds its sockets, waits for a pipe from it to end, and then becomes a standby.
The standby adds each message to a nameless file before it takes it from the inbox, and its successor reads that file. The file is begun again after 4 MiB. A standby also replaces a dead understudy, so the two survive any series of single deaths.
A second full standby would have doubled the memory and the datagrams, and survived only one.

**Still open.** If both are killed at once, or the standby in the moment before it has a shell, the holder starts another at its next grant or renewal. Nothing can do so sooner:
the holder cannot run, SIGKILL cannot be caught, and any further process could be killed with the others. A node cannot keep the lease for an open connection either, since a stopped holder has one too.

**Cost.** The holder keeps one message for each lease. Each standby has a shell and up to 4 MiB of notes.

**Tests.** In `python/tests/test_standby.py`, `test_no_lease_goes_without_a_standby` sends SIGTERM and SIGKILL, and `test_a_lease_outlasts_a_standby_that_is_killed_while_the_gil_is_held` kills each of the two in turn.
`test_a_lease_outlasts_a_standby_that_is_killed_with_its_understudy` is expected to fail.
