# A restore into a cluster that splits is slower than the simulator allows

**Open.** Found by the simulator, in seed 1400008330, at 8b50a241c and at e61efda86. The seed still fails.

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

**Why it is not fixed.** None of these was tried:

- A lower rate in `Restoration` would only loosen the check. A sound one would come from each seed's settings, as `Setup.nanosToLog` does, and count the
  syncs of a new log file. It would be stricter for most seeds, so it needs a campaign of its own and a review.
- The command could send each part only what it owns, or send to all parts at once. That changes how batches are numbered or how many a node must hold,
  which is too much risk just before a release for a gain in speed alone.

**Test.** `SlowRestoreTest.theSlowestClusterLogsBatchesAtThePaceThatARestoreIsAllowed` is expected to fail, with about 25,500 bytes a second. It shows the
shortfall in pace and not the split, which takes the whole seed.
