# A restore into a cluster that split sent every batch to every part

**Found by** the simulator, in seed 1400008330, at 8b50a241c, e61efda86 and 6ea61fd4.

**How it shows.** "No progress after the faults stopped", with 33 groups closed by an unfinished restore, at 1,312 simulated seconds.

**Cause.** Nothing hangs. Three things meet:

- Nodes join just after the restore has begun, and its one group splits into 32. Each batch goes whole to every part, one after another, as in
  `muster restore`. So a backup of 1.8 MB, in 23 batches, takes 737 calls and 57 MB.
- The seed draws a queue of 8,362 bytes, so a commit carries four pieces of 1,045 bytes. It also draws a disk of 19 ms, and log files of 3,305 bytes,
  which are shorter than one commit. A batch of 65,690 bytes takes 70 s to reach all parts, which is 30,200 bytes a second.
- `Restoration` allows 32,768 bytes a second, on the grounds that a commit takes at most an eighth of a second. The shortfall uses up its slack in the 16th batch.

In a throwaway build with a later deadline, the same run finished at 1,918 s, every object read back as in the backup, and all other checks passed.
The restore made no call twice. At the failure, most groups with 16 batches had applied about 1,320 entries, of which the batches account for 1,234.
So this is not [the batch that was logged again and again](slow-restore-batch-never-answered.md).

Ten puts of 90 KB, one at a time, on that seed's disk and network with no faults, gave these rates:

| Queue | Log file | Bytes a second |
|---|---|---|
| 8,362 bytes | 3,305 bytes | 33,900 |
| 8,362 bytes | 64 MiB | 42,800 |
| 16 MiB | 3,305 bytes | 683,000 |
| 16 MiB | 64 MiB | 918,000 |

A real node has a queue of at least 8 MiB and log files of 32 MiB. So only the first of the three causes reaches users, and it costs them time.

**Fix.** The command keeps one lane of numbered batches for each group. It had seemed that sending each part only its own would change how batches are numbered.
It does not: a part inherits the number of its parent's last batch, and each answer says where its group ends. So a lane that gets several answers becomes several lanes, which go on
from that number. Only the batch that meets the split and the one already filled go to every part. No node changes, and a cluster of any release takes it.

| 125 MiB into one group that becomes 32 | Bytes logged |
|---|---|
| One lane for good | 32 times as many |
| Lanes that branch | under 1.2 times |

The simulator's `Restoration` makes the same calls as the command, so it branches too, and as late. Its limits are unchanged. With that, the seed passes on 6ea61fd4 in 243 simulated seconds.

**Not chosen.** Holding splits back during a restore would take away the cure for one that runs out of room, which is to add nodes. A lower rate in `Restoration` would only loosen the check.

**Tests.** `LoadingTest`. `SlowRestoreTest.theSlowestClusterLogsBatchesAtThePaceThatARestoreIsAllowed` is still expected to fail, with about 25,500 bytes a second. That is the simulator's
allowance for repeated bytes, of which a restore now has few.
