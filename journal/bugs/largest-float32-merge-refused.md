# The largest float32 merge was refused by empty nodes of 1 GiB

**Found by** the independent test of tasks.

**How it showed.** A merge of 16,777,216 float32 elements got `FULL`, and aborted a set as a task's write.

**Cause.** Its 128 MiB were reserved twice over, as for an array that G1 may pad to double its size, beside 128 MiB for sending it.

**Fix.** An array wastes less than one region, and G1 chooses none over 32 MiB. So from version 4 a reservation is at most that much
more than its bytes.

**Cost.** None.

**Tests.** `RoomTest.theLongestFloat32VectorFitsAnEmptyHeapOfOneGibibyte`.

**Case.** `sets/largest-float32-merge-refused`.
