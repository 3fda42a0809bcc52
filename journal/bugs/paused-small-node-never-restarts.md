# A paused node took entries that its heap could not hold

**Found by** the independent test of replication and disks.

**How it showed.** A node of 256 MiB beside two of 4 GiB was paused while sparse merges made 480 MiB. It died when it resumed, and at
every start.

**Cause.** A primary ignores a silent follower's offer, and goes on sending. The follower screened only entries that had been committed
when they were sent.

**Fix.** It screens every entry whose ceiling passes its own offer, by what it can bear. Entries count until they have been applied. If
refused entries are still uncommitted after 2 s, the group cannot go on without this replica, so it takes them. Without that, a small
node and one dead peer could stop a group for good over a trivial call.

A refusal also pauses the follower's rejections for 50 ms. Without that, the rest of the window is rejected and sent again at once,
over and over.

Two suspicions of the same kind were real. Entries copied during a recovery were not screened at all; a replica that cannot bear them
now asks for a snapshot. And a disk that hung kept the backlog of every download that was begun again; an abandoned file now lets go of
its chunks at once, and a node runs only a few downloads at a time.

**Cost.** A follower reads the header of each entry that it receives.

**Test.** `FollowerRoomTest`: `entriesThatWaitedInItsLinksAreScreenedToo`, `soAreThoseThatItCopiesWhileThereIsNoPrimary` and
`itTakesAnEntryThatTheGroupCannotCommitWithoutIt`, and `LogStoreTest.anAbandonedSnapshotLetsGoOfWhatWaitsForTheDisk`.

**Case.** `core/paused-small-node-never-restarts`.
