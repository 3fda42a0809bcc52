# The shipped timer could never take a backup

**Found by** the independent test of the operator's tools: `keeper/shipped-timer-takes-no-backup`.

**How it showed.** The unit's command exited with 2, since it could not read a token from the node's folder. On a cluster that is not secured, that folder is missing, and it failed too.

**Cause.** Commands took a node's folder from `--credentials`, and not from `MUSTER_CREDENTIALS`. The test ran the unit's command without the unit's environment.

**Fix.** Commands read the variable's folder as they read the option's. The unit drops the variable if the folder is not there. It also deletes what a killed backup has left.

**Test.** `BackupTimerIT` runs the shipped unit's lines in its own environment, through the shipped launcher, on a secured and on a plain cluster. A shell runs them, and not systemd.
