# After an upgrade from 0.3.0, tasks that contribute to an allreduce were aborted or hung

**Found by** the tester of the operator's tools, in the case `u-ops-upgrade-aborts-tasks-that-contribute`.

**How it showed.** A cluster of 0.3.0 was stopped or backed up in mid-job. With 12 parties the set was aborted for "bad arguments for '$combined'", and with 200 it stayed one task short.

**Cause.** Only 0.3.0 staged contributions as combined calls. `Staging` rewrote every staged total of an earlier format as if it were a map's merges.

**Fix.** From format 6 on, an allreduce's own reader rewrites its totals. Entries of 0.5.0 do what they did. The case passes with 12 and 200 parties, and after a restore.

**Test.** `StagingTest.soAreContributionsThatVersion3Combined` fails without it, for 2, 12 and 200 parties.
