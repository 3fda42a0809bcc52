# After a restart of all nodes, one emptied founder silenced the cluster

**Found by** the independent test of the core's record. Release 0.3.0 did not have it.

**How it showed.** Three nodes that always start with `--founders` were killed, and one came back with an empty folder. No group had a primary until an operator ran `trust-disk`.

**Cause.** A late founder waited for the directory to admit it, so that a forgotten node cannot capture the founders of a new cluster. But
[restarted replicas](two-old-folders-after-moves.md) now wait to hear every voter, so the directory waited for the founder.

**Fix.** If most of the directory's voters are running, the founder takes its number from their map, as one with `--join` does. That gives it no vote.
Those are the very nodes that would have admitted it before.

**Cost.** None.

**Test.** `LateFounderTest`.
