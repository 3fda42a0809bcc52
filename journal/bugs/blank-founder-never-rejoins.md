# After a restart of all nodes, one emptied founder silenced the cluster

**Found by** the independent test of the core's record. Release 0.3.0 did not have it.

**How it showed.** Three nodes that always start with `--founders` were killed, and one came back with an empty folder. No group had a primary until an operator ran `trust-disk`.

**Cause.** A late founder waited for the directory to admit it, so that a forgotten node cannot capture the founders of a new cluster. But
[restarted replicas](two-old-folders-after-moves.md) now wait to hear every voter, so the directory waited for the founder.

**Fix.** If most of the directory's voters are running, the founder takes its number from their map, as one with `--join` does. That gives it no vote.
Those are the very nodes that would have admitted it before.

**What failed.** At first only the addresses that the founder had been given counted. The independent test of the fixes to recovery showed that this misses a directory which has moved to
later nodes, so the founder now asks the voters that the map names. That was checked on real processes, and has no test of its own.

**Cost.** None.

**Tests.** `LateFounderTest` and `IdentityIT.aBlankFounderRejoinsAfterEveryProcessHasStopped`.
