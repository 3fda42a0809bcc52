# An allreduce of large integers got FULL on a node that was a third full

**Found by** the independent test of values' forms, as `forms/allreduce-of-ids-gets-full`.

**How it showed.** Sixteen parties each filled their own slice of an int32 vector. The sixth got `FULL`, and the round failed.

**Cause.** The [false carries](combined-contributions-spoil-backup.md) took 8 bytes an element, and each later party needed 16 more free.

**Fix.** A contribution is charged only for the carries that it really adds. Entries of earlier formats keep their charges and refusals
(`LogRules.keepsOnlyTrueCarries`).

**Tests.** `CallCostsTest.combinedIdsThatNeverMeetTakeNoRoomForCarries`.
