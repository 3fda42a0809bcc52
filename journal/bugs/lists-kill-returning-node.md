# A log of lists killed a returning node

**Found by** the independent test of the core, as `lists-kill-returning-node`.

**How it showed.** A node of 256 MiB was down while two of 1 GiB took 1,200,000 equal items of 220 bytes. It then took the whole log and ran out of
heap, at three starts running. With items that differed it stayed behind, as it should.

**Cause.** `MissedEntries` took entries to add at most twice their length, beside what was charged. A list's member takes a few bytes of the
log, but may add as much as a whole call without being charged.

**Fix.** `ListGrowth` bounds what the members can add, from the length of their rows. A follower counts that against its heap and its disk, until
shortly after the entries have been applied. Charging the members was rejected, since it would put every crowd under the ceiling.

**Cost.** A follower passes once more over the envelopes of entries that were committed without it. That was not timed. The bound is high for calls that add little, such as
a counter's, so a small node may take a snapshot where the log would have fitted.

**Tests.** `FollowerRoomTest.AfterManyEqualCalls`. Without the fix, a node with room for 1 MiB takes 3.2 MB.
