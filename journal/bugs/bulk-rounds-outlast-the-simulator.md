# A simulated run was slow, and not stuck

**Found by** the simulator, in seed 1200015906 at 4a477bcc2: "no progress after the faults stopped". It has no case.

**How it showed.** Rounds of bulk merges and a run of tasks were unfinished at 203 s, though the last fault was at 7 s.

**Cause.** Nothing hung. In a copy with four times the limit, the run ended at 240 s with every check passed. Its nodes were short of room until 83 s, and its one group logged a merge of 96 KiB every 3 s, which the tasks' staged writes queued behind.
The throttle set no pace. The rate is that of one piece of 1 KiB for each commit, on disks of 16 ms. That fits `BulkWindow`, which narrows to a quarter while small calls come, here the tasks' renewals. The window's width was not itself recorded.
`Setup.nanosToLog`, by which `BulkRounds` chooses its number of workers, assumes the whole window, and so twice this rate.

**Not changed.** The seed still fails. The narrowing is meant, so the estimate looks wrong, but a change to it changes a fault test's workload and needs a second reader.
