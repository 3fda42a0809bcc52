# An upgraded node with a damaged header stopped, instead of being refilled

**Found by** the independent test of other tests' leads: `loose/damaged-header-stops-upgraded-node`.

**How it showed.** After one flipped bit, the node said that the cluster had been upgraded without its folder, and exited.

**Cause.** The format of a folder was that of its newest readable segment, which was then the earlier release's.

**Fix.** If the newest segment cannot be read, a verdict of this format decides.

**Two more, by reading.** Format 6 is the first whose trial can meet an earlier trial's files. Its commit wrote over the last upgrade's verdict
before it was committed, and a new trial would have deleted the files of a commit that 0.5.0 had not finished. The old verdict now stays until
the commit, and an unfinished commit of any release is finished first.

**Tests.** `TrialTest.damageToTheOnlyNewSegmentDoesNotBeginAnotherTrial` and `aCommitThatIsCutShortLeavesTheLastUpgradesVerdictAsItWas`.
