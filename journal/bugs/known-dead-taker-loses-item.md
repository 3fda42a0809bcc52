# An item went to a taker whose connection had ended

**Found by** the independent check of a record of both clients' requests.

**How it showed.** Five items that were put a second after their taker had been killed were all lost.

**Cause.** Its node only stopped renewing the wait, which then took five seconds to lapse.

**Fix.** 200 ms after a connection ends, its node asks the group to lapse its takes and acquires. The primary ignores that if a later copy
has come from elsewhere. A lapse only vacates the record, so a client that returns makes its call again.

**What else was considered.** Lapsing at once would cost every client that changes nodes its place in line.

**Cost.** A client that takes over 200 ms to reconnect goes to the back of the line. An item that is put in the half second after a death
can still be lost.

**Tests.** `VanishedTakerStoriesTest.aTakeLapsesWithinHalfASecondOfTheEndOfItsConnection`.

**Case.** `record/known-dead-taker-loses-item`.
