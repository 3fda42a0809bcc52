# Upgrading a 0.2.0 cluster that ran tasks lost confirmed data

**Found by** the independent test of the operator's tools (`upgrade-loses-queue-item`, `upgrade-reruns-deployed-calls` and
`upgrade-loses-later-task-writes`).

**How it showed.** After the manual's upgrade to 0.3.0, 20 queue items were 0, a deployed object's 10 was 1000, and tasks done after the
upgrade lost writes as the audit erased their primaries.

**Cause.** 0.3.0 replaced the set of tasks, and replayed 0.2.0's calls to it only far enough to know which tasks were done. It parked no
claims and set other timers. Each park and timer takes a number from the group's one counter, and later entries name waiters and tickets
by those numbers. So a lapse missed its dead taker, an outcome missed its call, and replicas that had started from different snapshots
disagreed about every ticket from then on.

**Fix.** `Format2Tasks` and `Format2Leases` are 0.2.0's own code, frozen. They run that release's entries, and are saved in its form. The
group's first later entry turns them into today's sets, by the same route as a snapshot of format 2 took before.

A folder that 0.3.0 has already run on has entries of format 3 that assume the drifted numbers, and users have seen that state. Correcting
its replay would lose their later writes. So the store notes the format of the newest old log file (`UpgradedFrom`), and `LogRules` has a
constant for each pair of writer and last replayer.

**Also weighed.** Looking ahead in the log for an entry of format 3 would have needed no record. But a group with no such entry can have
one replica with a drifted snapshot and another with only the old entries, and they must agree. Making a wrong ticket fatal is wrong too,
since a late copy of `stage` rightly gets a new one.

**What is left.** A node that was down for all of 0.3.0's time replays rightly while its peers keep the drift, and differs from them
until the audit sets it aside. The upgrade's second step, a healthy `status`, rules that out.

**Cost.** 830 lines that may never change, and one pass over a group's objects at its first new entry.

**Tests.** `OldLogsTest` ([how its recordings were made](../old-logs.md)), and `UpgradedDataIT` with one real folder of each kind. Before the fix,
the comparison of format 2 stopped at a difference in nearly every stretch between snapshots: 834 of 4,610 entries could be compared.
