# A second upgrade wrote over the first one's verdict

**Found by** the independent test of the operator's tools, on the first build with format 6. No release had it.

**How it showed.** The commit rewrote 0.5.0's `upgrade-verdict` before the rename that commits. The manual also took that file for a sign that
the present upgrade might be committed, which left no way back.

**Cause.** Format 6 is the first whose trial can meet an earlier trial's verdict, and `TrialDisk` opens an old file in place.

**Fix.** The old verdict stays as it is until the commit. The manual goes by when the file was written.

**Tests.** `TrialTest.aCommitThatIsCutShortLeavesTheLastUpgradesVerdictAsItWas`.
