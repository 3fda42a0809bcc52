# A spoiled block could take an acknowledged frame with it

**Found by** reading, in the [check of the store](../checking-the-store.md).

**How it showed.** Only on a simulated drive that, at a power cut, fills a block that it was writing with noise. The store then started without
entries that it had synced. A cut of all power could do that to a majority.

**Cause.** A frame began in the block where the last had ended. And every start wrote the last frame again, in case its sync had failed.

**Fix.** Each frame is padded to the end of a block of 4 KiB, and a frame of padding follows a segment's head. The padding is inside the payload, so
the frames are read as before, and it counts towards the log's size. A start leaves the last frame alone if the mark shows that it was synced.

**Cost.** A sync takes up to 4 KiB more of the log, so many small syncs bring snapshots sooner. By arithmetic, 3,000 a second fill 12 MB a second. That was not timed.

**Two gaps were closed later.** After a reboot there is no mark, and the start still writes the last frame again. That write cannot just go, since
a restarted container has no mark either, and may read pages that never reached the disk. So `LastFrame` first makes a copy durable, from the start
of the frame's first block, and [every reader](readers-missed-the-copy-of-the-last-frame.md) lays the copy over the segment. It costs such a start three more syncs and room for one frame.
And a disk with under 1 GiB free [was not padded](padding-fills-disks-during-backup.md). Now every disk is.

**The warning.** A last block that was spoiled under a mark was logged as "an old copy". The two cannot be told apart, since a recycled segment has other
bytes past its end too, and both make the replicas count as having lost data. The warning now names both.

**What is left.** A drive that spoils more than 4 KiB at once counts as a lost disk.

**Tests.** `SpoiledBlocksTest`. The cluster's simulator has disks that tear single bytes, so its seeds write no padding.
