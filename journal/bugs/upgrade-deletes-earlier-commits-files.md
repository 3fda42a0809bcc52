# A new trial deleted the files of a commit that 0.5.0 had not finished

**Found by** the independent test of the operator's tools, on the first build with format 6. No release had it.

**How it showed.** A node was killed inside its commit to 0.5.0, and then started on the new release, which found its log damaged.

**Cause.** A commit that had been cut short was finished only if it was to this format. Otherwise a trial began, and removed all `trial-*` files.

**Fix.** An unfinished commit of either release is finished first. That alone did not bring the cluster up: the other nodes threw away trials that
the first had committed, and so looked like old copies. A folder that is still on trial for 0.5.0 is therefore refused, unchanged, with the way forward.

**Tests.** `TrialTest.aCommitThatRelease050HadBegunIsFinishedBeforeTheNextTrial` and `aTrialOfRelease050ThatAnotherNodeMayHaveCommittedIsLeftAlone`.
