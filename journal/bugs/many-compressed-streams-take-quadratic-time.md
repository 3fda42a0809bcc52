# A shard of many bzip2 or xz streams took quadratic time

**Found by** the tester of clients and connectors, in `w-clients-many-bzip2-streams-take-quadratic-time`. It was never released.

**How it showed.** `fit` on a file of 12,000 streams, as appending writes, took many times as long as `bz2.open` needs for it.

**Cause.** Each stream was given the whole rest of the file, and copied it into `unused_data`.

**Fix.** Streams are given 8 KiB at a time.

**Test.** `test_many_streams_are_read_without_copying_the_rest_for_each` counts the bytes given: 10 GB without it.
