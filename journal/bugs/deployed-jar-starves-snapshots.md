# Deployed jars starved the snapshots that free the log

**Found by** the independent test of replication and disks.

**How it showed.** With 1.4 MB of jars, a node wrote 10 GB for 400 MB of calls, and a writer fell to 0.2 writes a second.

**Cause.** A group whose file was over twice its heap was taken to have shrunk, and such groups always went first. Files hold the jars,
and the heap's count does not.

**Fix.** A group has shrunk only if it also holds less than when it was saved. Past half the log's limit, the groups that pin the log
go first. Counting the jars in each group's heap would have been wrong, since the groups share one copy.

**Cost.** The disk of a removed jar comes back only with the group's next save.

**Test.** `BackgroundWorkTest.aGroupWhoseFileIsMuchLargerThanItsHeapIsSavedOnlyForTheLog`.

**Case.** `core/deployed-jar-starves-snapshots`.
