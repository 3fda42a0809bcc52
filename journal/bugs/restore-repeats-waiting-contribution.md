# After a restore, a waiting party contributed twice

**Found by** the independent test of the operator's tools, as `restore-repeats-waiting-contribution`.

**How it showed.** A named worker waited in `reduce` during a backup. In the restored cluster its partner ended the round, deleted the allreduce and
used the name again. The first worker's rerun then added its old vector to the new round.

**Cause.** A restore withdrew every wait and dropped its record, though the party's contribution stayed.

**Fix.** A named client's wait for a round is restored with its record (`RoundWaits`), so the round's end is recorded for the rerun, as after a
restart. This holds for earlier releases' backups too.

**Tests.** `RestoreTest.aNamedPartysWaitIsAnsweredThoughItsObjectGoesBeforeItsRerun`.
