# Going back to 0.5.0 committed the new release's trial

**Found by** the independent test of the operator's tools, on the first build with format 6. No release had it.

**How it showed.** Two nodes were on trial, and the operator went back by the manual. Release 0.5.0 renamed the trial's files over its own, and
then refused the folders.

**Cause.** 0.5.0 takes any `trial-file-*` beside a log of its own format for a commit of its own that was cut short. The project's tests stand
in for the earlier release with 0.4.0, which ignores such files.

**Fix.** The names have the trial's format, as in `trial-6-file-*`. 0.5.0 deletes those, which is what going back should do.

**Tests.** `TrialTest.noFileOfATrialHasANameThatRelease050WouldCommit`.
