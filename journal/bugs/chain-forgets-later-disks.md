# A worker that used chains forgot the later disks, and got its numbers again

**Found by** the independent test of identity and membership.

**How it showed.** Two nodes booted from snapshots of their disks, 6 s apart. Of twelve workers that had got 1 to 9 from a counter and had a chain
under way, ten got 1, 2 and 3 with no error.

**Cause.** The first node to boot knew only one old folder, so it did not refuse them. It turned their chains back, and sent its own old watermarks
with that reply. [The clients' evidence](two-disk-snapshots-after-reboot.md) was thus overwritten.

**Fix.** A node does not replace watermarks that it has yet to see made good until its own folder counts. That covers both clients, and any reply that the node makes by itself.

**Cost.** A client whose home does not count yet keeps the watermarks that it had.

**Test.** `DiskSnapshotStoriesTest.soIsOneWhoseChainWasTurnedBackByTheFirstNodeToBoot`.
