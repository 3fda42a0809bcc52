# Carries of zero made a backup that could not be restored

**Found by** the independent test of values' forms, as `forms/combined-contributions-spoil-backup`.

**How it showed.** 190 KB of sparse ids took 65 MiB if they were combined, and a backup of the open round was refused.

**Cause.** A combined call was taken to wrap if it might in some order. The round then kept a carry for every element, and saved them as one record.

**Fix.** A round works out the true carries, and [keeps only those that are not zero](carries-kill-nodes-at-every-save.md). A restore turns the dense
carries of an earlier backup into these.

**Tests.** `CallCostsTest.combinedIdsThatNeverMeetTakeNoRoomForCarries` and `LongRecordsOfFormat5Test`.
