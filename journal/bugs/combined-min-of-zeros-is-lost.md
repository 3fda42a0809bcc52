# A min or max of zeros into a short vector of longs was dropped

**Found by** the independent test of merges and rounds: `sums/combined-min-of-zeros-is-lost`, `sums/tasks-min-of-zeros-is-lost` and
`sums/replicas-differ-on-min-of-zeros`.

**How it showed.** With no fault, an acknowledged merge had no effect in 33 of 40 rounds, and sets of tasks ended as done without it. A
replica that had been loaded from a snapshot made the merge, so a key changed at a failover, and the audit then discarded the right replica.

**Cause.** A new `Chunk` claimed that zeros could not change it, which is true only of zeros. `Total.open` wrapped a stored `long[]` in one.
A combined total of zeros gives no element, so the chunk was skipped. A value that was put or loaded is a `byte[]`, and took another way.

**Fix.** Only `Chunk.zeros` calls a chunk settled. `status` exits with 1 while replicas differ, and while an outvoted copy is kept.

## Logs of 0.5.0

Making the merge in a replay would undo a later, acknowledged `compare-and-set` on the value that survived. So those entries still drop it.
That is not enough, since a snapshot does not say which form a value had: after a snapshot just before the merge, 0.5.0's own restart makes
the merge, and loses that `compare-and-set`.

`DroppedMerges` therefore follows two more values for each such key: what 0.5.0 may have held instead, and what every merge would have given.
A `compare-and-set` that succeeds in either possible history succeeds. A key that was put in the replayed log has a known form and no doubt,
and a later `put`, `set` or `remove` ends any doubt. When the trial ends, each node names its keys in its log and in `status`, with those
values, and so does `salvage`.

| Option | Why not |
|---|---|
| Gather every replica's findings, and log a repair that gives each key its merged value. | It needs a new message and a new entry, and changes values that programs have since read. It cannot mend a loss that the snapshots cover, so the operator must look at such keys anyway. |
| Refuse every upgrade with a doubt. | The way forward is then a start of 0.5.0, which can lose the `compare-and-set` itself. |
| Replay, keep every write that may have been acknowledged, and name the keys. | Chosen. If replicas then differ, the upgrade is refused as before, and now names the keys to set under 0.5.0. |

**What remains.** If a key was put before the last snapshot, and a `compare-and-set` on its old value rightly failed after a merge of zeros, the
replay lets it succeed. The log is the same in both histories. The key is named with both values.
A first version let the later one win where a `compare-and-set` succeeds in each history. An independent test saw that undo two acknowledged writes
among 1,600 keys, so such an upgrade is now refused.
Where every replica's snapshot covers the merge, nothing shows which key it was.

**Tests.** `FormsTest` compares every type and operation with a plain model, under combining and reloads. `DroppedMergesTest`,
`DroppedMergeStoriesTest` and `StatusIT.itFailsWhileAnOutvotedCopyIsKept` cover the rest. `OldLogsTest` has eight logs in which 31de2fe4 itself
met such merges. The simulator's `Stampedes` now sends a short vector whose min or max is zeros. With the bug planted again, `FormsTest` fails at
its second trial and the simulator in 3 of its first 40 seeds. With the old entries making the merge, `OldLogsTest` fails 28 tests.
