# An orderly stop stranded a lease whose reply was unsent

**Found by** the independent test of the fixes to the Redis port (`stop-strands-unsent-lease`).

**How it showed.** A client was slow to read the reply to `receive 3600000`, and closed while its node was stopping. The item stayed leased.

**Cause.** The node waited for its readers only after it had handed over, when it could no longer pass a release on.

**Fix.** It waits for replies that carry leases before it hands over. Then it closes the connections that have not taken theirs, and releases those leases.

**Cost.** Such a client can put the hand-over off by twelve seconds more. A release that takes over two seconds then is still lost, and the lease lasts for its time to live.

**Tests.** `RedisConnectionTest.aLeaseWhoseReplyIsUnsentIsReleasedBeforeTheNodeHandsOver`.
