# A Redis take removed an item that was too large for its reply

**Found by** the independent test of the Redis port, deployed types and access, in `ports/refused-redis-take-removes-item`.

**How it showed.** A take of 33 MiB got an error, and the item had left its queue.

**Cause.** The item was confirmed before anything had measured its reply.

**Fix.** The reply is written on trial first. If it does not fit, the lease is released, so the item keeps its place. A bound from the item's size would not do, since a double of 8 bytes can take 300 digits.

**Cost.** A taken item's reply is formatted twice.

**Tests.** `RedisConnectionTest.anItemWhoseReplyWouldBeTooLongIsReleasedUnconfirmed`, `BuffersIT.anArrayWhoseTextIsTooLongIsRefusedAndStaysInItsQueue`.
