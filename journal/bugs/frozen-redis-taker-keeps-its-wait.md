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

**What was measured.** We captured the packets of two clients that had each been sent a reply. One never read it and closed, as a killed
process does. The other read it and closed with a linger of zero, which Jedis sets on its sockets. For replies of 3 and 1,000 bytes, the flags,
windows and lengths of their acknowledgements, their answers to keepalive probes and their resets were the same.

A stand-in server then tried each way to make redis-py 7.4 show that it is alive:

| The server | The program |
|---|---|
| Closes the connection, or answers `LOADING` | Repeats the call three times, and then raises. So a wait could last 40 s at most. |
| Answers `TRYAGAIN` | Raises at once. |
| Answers nil, as `BLPOP` does at its timeout | Gets `None` as its item. |
| Sends blank lines ahead of the reply | Takes the connection for broken, and repeats the call. |

TCP's urgent bytes are the one thing that a client's kernel hides from it. A stand-in sent 200, one at a time, to a process that was waiting in `recv`
and to one that was stopped. Both acknowledged all of them with a window of 65,536, and both then read a clean reply.

**Why no fix exists.** Take a client that waits for a minute, and one that freezes a second after it has sent its call. The node sees the same
of both until it has ended the call, and version 2 of the protocol has nothing else that it may send. So it must withdraw both within ten seconds or
neither, and the first is a program that follows the manual. Once the item is written, the frozen client's death looks like the other's close, so
giving the item back to mend one run delivers it twice in the other. An item that is known to be unread, because its last byte never
reached the socket, [is given back](dead-redis-client-takes-later.md).

A `WAITLIMIT` or a client name avoids it.

**Test.** `RedisTakesIT.theTakeOfAFrozenClientIsWithdrawnWithinTenSeconds`, which is expected to fail.

**Case.** `leads/frozen-redis-taker-keeps-its-wait`.
