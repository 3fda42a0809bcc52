# `import muster` did not start the reaper of standbys

**Found by** the tester of the fixes to standbys, in the case `v-runs-import-muster-does-not-start-reaper`. It was never released.

**How it showed.** A container's first process, which held no lease itself, kept a zombie for each child that had held one.

**Cause.** Only the standby's own modules imported the reaper, and the fix's test imported those.

**Fix.** The package imports it.

**Test.** `test_importing_muster_is_enough_for_that` fails without it.
