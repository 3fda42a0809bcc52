# A delete left a Redis taker waiting

**Found by** the independent search for bugs akin to the clients', in `kin/delete-leaves-redis-taker-waiting`.

**How it showed.** A driver put a last item and deleted the queue. The Redis client that waited there often got neither the item nor `DELETED`, and the queue existed again.

**Cause.** The delete came between the grant and its confirm or term. The port took the `LEASE_LOST` for an expiry, and asked again.

**Fix.** A repeated request names the grant that it lost, as the clients' do, and the group answers `DELETED` if that grant's object was deleted.

**Tests.** `RedisConnectionTest.aWaitThatLostItsGrantNamesThatAndSoHearsOfADelete`.
