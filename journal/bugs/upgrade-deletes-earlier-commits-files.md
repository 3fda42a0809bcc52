# A new trial deleted the files of a commit that 0.5.0 had not finished

**Found by** the independent test of the operator's tools, on the first build with format 6. No release had it.

**How it showed.** A node was killed inside its commit to 0.5.0, and then started on the new release, which found its log damaged.

**Cause.** A commit that had been cut short was finished only if it was to this format. Otherwise a trial began, and removed all `trial-*` files.

**Fix.** An unfinished commit of either release is finished first.

**Tests.** `TrialTest.aCommitThatRelease050HadBegunIsFinishedBeforeTheNextTrial`.
