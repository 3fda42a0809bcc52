# A frozen Redis taker keeps its wait (open)

**Found by** the independent test of earlier suspicions.

**How it showed.** An item that was put 25 s after a taker had been stopped went to it, and was lost when that taker was killed.

**Cause.** A Redis client sends nothing while it waits, and its kernel answers for it. So the node sees the very same packets from a live
client and from a frozen one, until it has written the whole reply. Whatever serves the first serves the second.

**What was considered.**

- Ending every unnamed take after ten seconds keeps the promise, and breaks every program that waits for longer.
- Sending bytes that only a live client would consume: version 2 of the protocol has none that clients ignore, and a window does not show so few.
- Putting the item back when the connection is reset, as it is when a process dies with unread input. Clients that close with a linger of
  zero reset it too, after they have read the item, which would then be delivered twice.
- Sending old takes to the back of the line passes this case, breaks the order of arrival, and still loses the item if nobody else waits.

A `WAITLIMIT` or a client name avoids it.

**Test.** `RedisTakesIT.theTakeOfAFrozenClientIsWithdrawnWithinTenSeconds`, which is expected to fail.

**Case.** `leads/frozen-redis-taker-keeps-its-wait`.
