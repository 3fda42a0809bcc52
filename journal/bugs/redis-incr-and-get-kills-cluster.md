# A pipeline of `INCR` and `GET` killed every node

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** 500 workers each sent `INCR` and a `GET` of 4 MB as one pipeline. Three nodes of 1 GiB ran out of heap, and again at
each start.

**Cause.** Both commands were one logged call, whose reply every replica records. A script's inner calls were never checked, nor was its
result.

**Fix.** A logged pipeline stops before a read whose reply would pass 24 KiB, and the port sends that read alone, outside the log. A
transaction is admitted as a whole by `ScriptBounds`, which reckons its replies from stored lengths and from what it writes itself. A
wave is admitted at `hold`. [The rule](../admission.md) is the same for every call.

**What else was weighed.** Checking inner calls would stop a transaction halfway. A dry run of its reads is no bound, since a read that
fails at first can succeed after a write. An object's heap estimate differs between replicas.

**Cost.** A long read behind a write takes one more trip, and one in front of a write two more. A log of version 3 that holds such a
burst still needs the heap for all its results.

**Tests.** `BurstsTest.aBurstOfAnyRedisCommandStaysWithinItsRoom`, `RedisCallTest.aPipelineLeavesALongReadToACallThatIsNotRecorded`,
`WaveTest.commandsAreHeldOnlyWithRoomForWhatTheyAddAndShow` and `FullHeapsIT`.

**Case.** `doors/redis-incr-and-get-kills-cluster`.
