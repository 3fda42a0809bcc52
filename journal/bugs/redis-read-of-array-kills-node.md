# One Redis read of a large array killed a node

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** `MUSTER.CALL value weights get` of 16 million float32 numbers ended a node with a heap of 1 GiB.

**Cause.** The whole text was built, by way of a string for each element, with no limit.

**Fix.** The text is measured and then written a piece at a time, and a reply stops at 32 MiB. The manual said 16 MiB, but longer replies
have been served, and a test relies on one of 22 MB. An item that is too long to show is put back.

`COMMAND INFO` could likewise be asked for 600,000 descriptions, and takes under 1,000 names
(`RedisConnectionTest.aShortCommandCannotAskForEndlessDescriptions`).

**Cost.** A reply of over 32 MiB is refused, and numbers are formatted twice.

**Tests.** `BuffersIT.anArrayWhoseTextIsTooLongIsRefusedAndStaysInItsQueue`.

**Case.** `doors/redis-read-of-array-kills-node`.
