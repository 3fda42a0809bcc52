# Long deletes filled a low disk whose syncs hung

**Found by** the independent test of the latest fixes to nodes. [Serving long deletes beside a low disk](low-disk-refuses-large-hdel.md) caused it, so no release has it.

**How it showed.** One node had 40 MiB free, twelve clients sent `HDEL`s of 1.2 to 8 MB, and that node's syncs hung for 15 s. In two runs of four its disk filled and it halted. The others fell to 2 and 8 MiB.

**Cause.** The code had three gaps, whose shares in the failure were not measured apart.

- A stalled node went on offering its last free space, and did not count what it had queued for the disk.
- A primary forgot the deletes that a follower still lacked, once that follower was silent, rejected entries or fell behind the log in memory.
- The room kept for other calls was half of what was free, so it shrank with each delete.

**Fix.** A stalled disk offers nothing, and unsynced bytes count as used. A long delete needs every member to be taking the log, and its primary counts it until all are known to have written it.
With only those rules, four runs lived, but fell to between 4 and 15 MiB. So the kept room is now half of the free space and the log together, still up to one segment. Three runs then kept 17 to 20 MiB.

**Cost.** Beside a low disk, a long delete is also refused while a replica is stalled or needs a snapshot. Deletes that such a replica lacks keep their part of the share until it catches up.
The burst beside 60 MiB with no hang was still served in full, but made 129 deletes in 30 s where it had made 166, in one run each on a busy machine.

**Test.** `SmallDisksStoriesTest.longDeletesDoNotPileUpForAStalledDisk`. Without the fix it fails because a delete is taken well into the stall. Only real processes showed the halt.
