# Nodes that shared a disk filled it and halted

**Found by** the project itself, which listed it as a known issue (C15).

**How it showed.** Three nodes of 0.5.0 on one volume of 1,500 MiB took 282 MB, and then all exited with "No space left on device". A node also halted
when another program took its reserve.

**Cause.** Each node counted on all the free space for its own next snapshots. And every failed write was fatal.

**Fix.** There are two rules.

- On a disk that is getting full, a node allocates the room for its next snapshots and its log in a file with no name (`FreeSpace`, `HeldRoom`). It counts that
  room as free, and every other node sees it as used. It gives room back whenever less than a quarter of the reserve is free, which is how its files get it.
- A write that meets a full disk waits and is tried again (`WriterThreads`), so every task of the store is safe to repeat. To the rest of the node the disk has stalled, which it
  already survived. Unfinished snapshots are given up, as a restart used to do. A failed sync still halts the node, whatever its cause.

The same three nodes now take 167 MB and say `FULL`, with never less than 61 MiB free. They outlived another program that filled the volume three times, and counted all of 12,000 adds.

| Also tried or weighed | Verdict |
|---|---|
| Nodes tell each other their volumes and needs | It would miss nodes of other clusters. |
| Hold room only for snapshots | The three logs took the free space down to 8 MiB. |
| Take all that is needed at one look | The nodes took the same free space at once, and for a moment left none. Each look now takes a quarter of it. |

**A bug that the halt had hidden.** `aReplicaCatchesUpThoughItsDiskCannotLogTheDeletesThatItMissed` hung once nodes waited. Its paused follower takes all the uncommitted entries
that were sent meanwhile, by an old look at its disk. The simulator restarts a node that its disk has stopped, so the test had not noticed. A follower with a low disk now takes long entries only
by a fresh look, and only if they fit (`MissedEntries`), and the test requires the same process.

**Cost.** Other programs see less free space on a low disk, down to 64 MiB. While a node holds room, each write asks for the free space. That was not timed.

**What is left.** A node does not start on a disk with no room at all. Without `fallocate`, nothing is held, so nodes that share such a disk can still fill it, and then wait.

**Tests.** `DiskPressureStoriesTest.nodesThatShareADiskRefuseDataBeforeItIsFull`, `SmallDisksStoriesTest.aNodeOutlivesAnotherProgramTakingItsReserve` and
`CrashTest.aDiskThatIsFullNowAndThenLosesNoWrite`.
