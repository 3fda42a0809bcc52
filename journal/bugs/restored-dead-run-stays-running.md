# After a restore, a dead run was shown as running

**Found by** a new independent test of the operator's tools.

**How it showed.** `muster runs` said `running` 35 s after a restore, and would have for as long as the old cluster had lived.

**Cause.** A restore moved an object to the new cluster's clock only if it had a timer. The directory's list of namespaces has one only while some namespace has a time to live, but it also holds the times of runs' reports.

**Fix.** A backup's pieces for the directory always carry the old clock and a timer, which is due at once if there was none. The list then sets its own timer. No rule of the log changes.

**Test.** `BackupIT.aRestoredRunWasLastHeardOfAtTheBackup`.
