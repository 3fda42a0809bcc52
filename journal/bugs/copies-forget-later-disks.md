# A forked or pickled client forgot the disks that it had seen

**Found by** the independent test of the clients.

**How it showed.** All three nodes booted from snapshots. The parent was told that the cluster had gone back, but its copies got numbers that it had had.

**Cause.** A copy took the cluster's id and the namespace, but not [the watermarks](two-disk-snapshots-after-reboot.md).

**Fix.** It takes those too. Java's spare connection only renews leases, and gives its caller no answer.

**Cost.** A pickled client is about 50 bytes longer.

**Test.** `test_a_client_that_has_seen_later_disks_is_refused`.
