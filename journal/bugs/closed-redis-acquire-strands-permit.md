# A closed Redis connection stranded a long lease

**Found by** the independent test of the Redis port, deployed types and access, in `ports/closed-redis-acquire-strands-permit`.

**How it showed.** Clients timed out while a group had no majority for 20 s. Up to 12 permits then stayed taken for an hour, under numbers that nobody had.

**Cause.** The renewal that gives a lease its term was sent for up to an hour, but the release for only ten seconds.

**Fix.** Once a term has been sent, the release is sent until its group answers. Their order does not matter, since a released lease cannot be renewed.

**Tests.** `RedisConnectionTest.aLongLeaseWhoseClientHasGoneIsReleasedUntilThatGetsThrough`.
