# A node that went on after a pause took items for workers that had died long before

**Found by** the independent test of the core.

**How it showed.** Twelve unnamed workers waited in `take` or `acquire`. Their home was paused, they moved, and they were killed. Items were put and
permits released 15 s later. When the home went on, 10 of the 12 vanished.

**Cause.** A lapse only vacates a call's record, so any later copy runs afresh, and the group relies on relays to send copies only for live clients.
A relay could not tell after a pause: its clock counts a pause as 100 ms, and old frames in a socket looked like signs of life. So it sent parked
waits again, and passed on unread ones, before it reached the end of the connection. Frames that a cut had held up did the same.

**Fix.** What may be old is no sign of life (`Presence`). A relay holds back an unnamed call that could take something:

- after a pause of over two seconds, until it hears the client at least half a second later. Redis clients send nothing, so theirs wait for half a second;
- for half a second after a client's silence has ended, unless the call is new and freshly stamped, as one is after an idle time.

By then a dead client's connection has ended, and its calls are dropped. A primary that has been paused doubts all its waits, as a new one does.
The Redis port ends a deployed wait with a copy that has no time left, which could also run afresh. After a pause, or three seconds after the client
has gone, that call's copies are withdrawals. The protocol and the log's rules are unchanged.

**What else was considered.**

- The group cannot refuse a copy for its old stamp, since a live client must keep its stamp too. Nor does it know of a call that lay unread.
- Closing the connections that span a pause would fail live Redis clients' calls.
- Handing every call back after a silence would add a trip, and reorder calls, for clients that were only idle.

**What is still open.** A copy is judged as it leaves its relay. One that is held up after that still runs: in a node that is paused at that very
instant, in a paused junction, or in a proxy between nodes. So does a client's first copy that the network holds for under six seconds, or that lies unread through a pause of
under two. A lower threshold would stop the takes of a node that is merely overloaded, and was not tried. `aHomeTakesNothingForTheDeadAfterAShortPause` is expected to fail.

**What failed.** The first version held back `renew` too, so live workers lost their leases. The independent test of this fix found that, and `aRenewalIsNotHeldUpAfterTheThaw` shows it.

**Cost.** After such a pause, those calls wait for half a second to about two seconds, and a wait may lose its place in line a little sooner.
A Redis client that has shut its sending half may get `WITHDRAWN` for a deployed call that a pause or a long failover held up.

**Tests.** `ReturningHomeStoriesTest`, in which eight cases fail without the fix, and the two cases of `RedisConnectionTest` in which a deployed
wait is withdrawn.
