# An upgraded node with a damaged header stopped, instead of being refilled

**Found by** the independent test of other tests' leads: `loose/damaged-header-stops-upgraded-node`.

**How it showed.** After one flipped bit, the node said that the cluster had been upgraded without its folder, and exited.

**Cause.** The format of a folder was that of its newest readable segment, which was then the earlier release's.

**Fix.** If the newest segment cannot be read, a verdict of this format decides.

**Tests.** `TrialTest.damageToTheOnlyNewSegmentDoesNotBeginAnotherTrial`.
