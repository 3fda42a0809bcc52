# A low disk let waits fill the heap

**Found by** a review of [the fix for counters on a full disk](one-full-disk-stops-counters.md). No release had it.

**How it showed.** A full node of 256 MiB with 250 MiB of disk left got a million `await`s from unnamed clients, and ran out of heap.
With room on its disk, it refused them and lived.

**Cause.** An entry's room is the lesser of the heap's and the disk's. Slight calls were excused from it while any replica's disk was low,
and so from every replica's heap too.

**Fix.** An offer also says by how much its heap is past the reserve, and slight calls are excused only while no heap is.

**Cost.** Up to five bytes in each entry while a heap is past its reserve.

**Test.** `RoomTest.aLowDiskOnOneReplicaExcusesNoCallFromTheHeapOfAnother`.
