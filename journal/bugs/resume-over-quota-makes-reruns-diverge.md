# A resume over a quota made a late twin and all reruns diverge

**Found by** reading the fix for `late-twin-puts-checkpoint-back`. It has no case.

**How it showed.** A run resumed with keys while its namespace was over its quota, and room came just before its first numbered call. A twin whose step had fallen outside a loop then got `DIVERGED` at that call.
Once that twin had saved another checkpoint, so did every rerun.

**Cause.** After `NO_ROOM` the run went on without recording its keys, so that it could replay. But it could also make a new call, whose context then existed nowhere.

**Fix.** Such a run only looks for its call's record, and gets `NO_ROOM` if there is none. If it finds another context, it asks for the keys again, since a twin may have recorded them meanwhile.

**Cost.** Its first new call needs room for that step too.

**Tests.** `test_a_run_that_resumes_over_a_quota_makes_no_call_that_a_late_twin_cannot_repeat`, and `NamedClientTest.aRunThatHasNoRoomForItsResumedKeysOnlyLooksForRecords` with the one after it.
