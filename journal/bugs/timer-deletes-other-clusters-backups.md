# The timer deleted a lost cluster's last backups

**Found by** a new independent test of the operator's tools. It would have struck as soon as [the timer worked](shipped-timer-takes-no-backup.md).

**How it showed.** A cluster was lost, and its backups were over a week old when a new, empty one stood at its addresses. The timer fired before the restore, saved no objects, and deleted all seven.

**Cause.** The unit deleted by age alone.

**Fix.** It keeps the seven newest of the cluster that it has just backed up, which it knows by the label in each file. It touches no other cluster's, and no file whose name is not a date.
Counting alone was not enough, since a week of an empty cluster's backups would have pushed the others out.

**Test.** `BackupTimerIT`.
