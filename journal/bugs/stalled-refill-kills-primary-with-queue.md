# A disk that stalled during a refill killed the healthy primary

**Found by** the independent search for siblings of known bugs.

**How it showed.** A primary with 256 MiB died after 207 MB had passed through queues of four items.

**Cause.** An open snapshot of a queue keeps every later link. What an item under 64 KiB kept was guessed once and never asked again.

**Fix.** `OpenSnapshot` notes which of its unwritten items have changed since they were last asked, and asks those, whatever their
size. That also covers a small map whose keys come and go. Copying small queues would have mended only queues, and writing small
objects out at their first change could double a heap of small maps. A deleted object or a dropped namespace counts only while it is
still to be written.

**Cost.** One lookup in a hash map for each change, while a snapshot has changed items to write.

**Test.** `RoomTest.aSnapshotCountsAllThatPassesThroughASmallQueue` and `aDeletedObjectIsKeptOnlyIfTheSnapshotHasYetToWriteIt`.

**Case.** `siblings/stalled-refill-kills-primary-with-queue`.
