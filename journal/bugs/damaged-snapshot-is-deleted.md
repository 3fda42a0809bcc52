# A damaged snapshot was deleted

**Found by** the independent search for siblings of known bugs.

**How it showed.** One flipped bit in a snapshot of 12 MiB, with both peers down: after a start the file was gone.

**Cause.** `GroupLoader` erased a damaged group as it does a removed one.

**Fix.** It first renames the snapshot to `damaged-*`. That also keeps a whole snapshot whose log does not follow from it. The
group's later entries are still dropped, as they mean nothing without the snapshot.

**Cost.** The file's disk, until the operator deletes it.

**Test.** `SalvageStoriesTest.aDamagedSnapshotIsKept`.

**Case.** `siblings/damaged-snapshot-is-deleted`.
