# A long call was let in on an offer of room that was out of date

**Found by** `LongCallStoriesTest`, when the checks of links changed the simulator's timing.

**How it showed.** A call of 17 MiB that came 11 ms after one of 12 MiB was logged, though with both stored its replicas lacked the room for its copies.

**Cause.** Replicas offer room at each tick, and no tick had come since the earlier call was applied.

**Fix.** For 100 ms after it takes a call of 1 MiB or more, `LongCalls` takes that call's size off the offers.

**Cost.** Beside a steady stream of large calls, one of over 16 MiB is refused sooner, by the size of one of them.

**Test.** `LongCallStoriesTest`, unchanged.
