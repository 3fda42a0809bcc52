# The pieces of a long call kept small calls out

**Found by** the simulator, in seeds 51391 and 52590. Its queues had then been [taken off that path](loosened-pieces-in-tiny-queues.md).

**How it showed.** With a queue of 512 bytes, ten small calls in a row did not finish before a merge of several hundred pieces had.

**Cause.** The pieces under way counted against the primary's queue, and against its allowance of unsynced bytes. They are sent as fast as they are
committed, so both were always full.

**Fix.** Small calls are not held to the pieces in the log. While the disk is behind, a primary still takes up to 16 KiB of small calls, and
as much again each time that the disk has synced all that it was behind by.

**Cost.** A stalled disk holds up to 16 KiB and one run of calls more for each primary.

**Test.** `TinyQueueTest`.
