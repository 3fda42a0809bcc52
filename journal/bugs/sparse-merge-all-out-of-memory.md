# A small sparse `merge-all` ran nodes out of heap

**Found by** the independent test of replication and disks.

**How it showed.** One call of a few KiB added one element to each of 226 stored vectors of 1 MiB. Nodes of 512 MiB died, and again at
each start.

**Cause.** The pass that checks every key unpacked each stored value, and kept all the copies and old values until the call ended.

**Fix.** Each pass makes its steps anew, so one copy exists at a time. No result changes, so logs that already hold such a call replay.
An open snapshot could keep the same second copy, so one that would keep 48 MiB more than the free room gives itself up at once, and
begins again with the changes held.

**Cost.** A value that has never been merged into is unpacked twice. With 1,000 keys of 128 doubles, no slowdown showed through the
noise of a busy machine.

**Tests.** `WorkingCopiesTest`, `RoomTest.aSnapshotGivesUpRatherThanKeepASecondCopyOfAFullNode` and `FullHeapsIT`.

**Case.** `core/sparse-merge-all-out-of-memory`.
