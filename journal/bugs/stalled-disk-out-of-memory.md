# A follower whose disk stalled ran out of heap

**Found by** the independent test of replication and disks.

**How it showed.** With 5 MB of data rewritten at 50 MB/s, a node whose syncs hung died after 9 s.

**Cause.** The primary measured its window in its log, so the window opened again whenever the log was trimmed past its start. The
follower had no bound of its own.

**Fix.** A window whose start has been trimmed counts as full. A follower also bounds its unsynced bytes over all groups. At that bound
it treats appends as bare heartbeats. Dropping only their entries was weighed, but the next append would be rejected, and the primary
would send its window again and again for as long as the stall lasted.

**Cost.** A follower that is behind by more than the kept log gets a snapshot a little sooner.

**Test.** `FollowerRoomTest`: `oneGroupSendsItOneWindow` and `manyGroupsShareOneBound`.

**Case.** `core/stalled-disk-out-of-memory`.
