# One wrapped element killed every node at each snapshot

**Found by** the independent test of memory, as `room/carries-kill-nodes-at-every-save`.

**How it showed.** Two tasks each gave one count of 2^24 to an allreduce. All three nodes ran out of heap at the next snapshot, and after every
restart.

**Cause.** One wrap made carries for all elements, 128 MiB, which were saved as one record in a buffer that doubles.

**Fix.** `Carries` holds only those that are not zero, packed by spans of 65,536, and saves a span at a time. Their form depends on their values
alone, so a replica that loads an old snapshot agrees with one that replays the old log.

**Tests.** `LongRecordsTest`, `LongRecordsOfFormat5Test` and `WideSumsIT`.
