# A trial that 0.5.0 had half deleted was resumed

**Found by** the tester of the fixes to storage, in the case `v-store-half-cleared-trial-is-resumed`.

**How it showed.** The operator went back to 0.5.0, which was killed while it deleted the trial's files. The next upgrade served nothing, and `status` said that the node had lost its data. The old files were whole.

**Cause.** 0.5.0 deletes those files in the order of their names, and the trial's marker came last.

**Fix.** The marker's name now sorts first.

**Test.** `TrialTest.aTrialWhoseFilesRelease050HasBegunToDeleteIsNotResumed` fails without it.
