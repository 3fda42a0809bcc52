# Redis calls that were under way were not counted

**Found by** a reading of the code, while the port's other buffers were being counted.

**How it showed.** Sixty connections each sent one `MUSTER.CALL` or transaction of 8 MB to a node with a heap of 256 MiB.

**Cause.** Such a command gave back its credit as it left its connection's queue, so the next was read while it still waited for its group.

**Fix.** It keeps its credit until it is answered. One that may be waiting for other clients moves to a share of its own, so that they can
get in, and its connection is closed if that share stays full.

**Cost.** The waiting parties of an allreduce on one node's Redis port can hold a sixteenth of the heap, or 48 MiB if that is more.

**Tests.** `BuffersIT.longRedisCallsThatAreUnderWayAreCounted` and `longRedisContributionsThatWaitLeaveRoomForTheOtherParties`.
