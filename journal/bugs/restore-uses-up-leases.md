# Leases lost the time that a restore took

**Found by** the independent test of earlier suspicions.

**How it showed.** 14 of 30 leases with over 18 s left had lapsed 2 s after a restore of 46 s.

**Cause.** A lease was moved on to the group's clock when it was loaded, and that clock ran on while the rest was loaded.

**Fix.** A group's clock stands still while it is restored.

**What else was considered.** Shifting every timer at `restore-finish` was suggested. That would walk all objects in one entry.

**Tests.** `RestoreTest.aLeaseLosesNoTimeWhileTheRestIsLoaded`.

**Case.** `leads/restore-uses-up-leases`.
