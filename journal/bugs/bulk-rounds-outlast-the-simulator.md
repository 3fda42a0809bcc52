# A simulated run was slow, and not stuck

**Found by** the simulator, in seed 1200015906 at 4a477bcc2: "no progress after the faults stopped". It has no case.

**How it showed.** Rounds of bulk merges and a run of tasks were unfinished at 203 s, though the last fault was at 7 s.

**Cause.** Nothing hung. In a copy with four times the limit, the run ended at 240 s with every check passed. Its nodes were short of room until 83 s, and its one group logged a merge of 96 KiB every 3 s, which the tasks' staged writes queued behind.
The throttle set no pace, and the merges were useful work. The seed's window for bulk is 4 KiB, and the tasks' small calls kept narrowing it to one piece of 1 KiB, on disks of 16 ms.
The group logged about 31 pieces a second, and 47 with the narrowing switched off. Narrowing is meant to shorten a small call's wait behind bulk's bytes. But 4 KiB take no longer to write than 1 KiB, and a small call may itself have 64 KiB.

**Fix.** A window is never narrowed below 64 KiB (`NodeSettings.narrowBulkWindowBytes`). The seed then ends after 136 s at 4a477bcc2, with its workload and limit unchanged.

**Cost.** None on real nodes, and no gain either, since their narrow window is never under 1023 KiB. Seeds with tiny budgets no longer narrow, but those with the usual budget do.
`Setup.nanosToLog` expects 61 pieces a second here, so it is still hopeful by a quarter. It was left alone.

**Test.** `BulkRoundsCostTest.smallCallsDoNotNarrowSoSmallAWindow` allows 8.1 simulated seconds, and took 14.2 without the fix.
