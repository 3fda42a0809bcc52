# An item went to a taker that had gone

**Found by** the independent check of a record of both clients' requests.

**How it showed.** Five items that were put a second after their taker had been killed were all lost. Later, 18 of 18 items and permits were
lost after a node with waiting Redis clients had been killed, though every client lived and asked again elsewhere.

**Cause.** A wait is served until it lapses, and a lapse has to be slow, or a client that only changes nodes would lose its place.

**The first fix.** 200 ms after a connection ends, its node asks the group to lapse its takes and acquires. The primary ignores that if a later copy
has come from elsewhere. A lapse only vacates the record, so a client that returns makes its call again. That left half a second after a
client's death, five seconds after its node's, and ten after a freeze.

**The second fix.** We had argued that a dead taker cannot be told from one that is moving. That is true, but nothing forces the group to choose
at once. A wait is now *in doubt* from the first sign until its next copy, and the primary puts off any `put`, `release` or `init` that could
serve it (`LeasedWaits`). The signs are these:

- its connection has ended, or has been silent for three seconds, which its relay reports;
- the link to its node has closed, or a whole renewal has been missed;
- the primary is new, and has had no copy.

Only the front of a queue's line counts, as far as the calls under way could reach. If an object has had waits in doubt for six checks in a row,
they are lapsed just ahead of the call instead, so that takers which keep dying cannot starve producers. The log's rules are unchanged.

**What else was considered.**

- Lapsing at the first sign would cost every client that changes nodes its place in line.
- Taking an item back when its relay cannot deliver it could deliver it twice: the client may have fetched it from its record through another node,
  which leaves no trace in the log.
- Asking the taker before every hand-over would add a trip to the client to each `put`. It was not built.

**What is still open.** An item is lost if it is handed over before the first sign and the taker never returns: a network's delay after a
death, and up to three seconds after a freeze or a power cut, since a waiting client may ping only every 1.7 s. Asking first would shorten that, but
could not end the loss. After its last word a taker may die just before it reads the item or just after, the group sees the same in both runs,
and so it must lose the item in one or deliver it twice in the other. A task's `put`, a lease's expiry and a withdrawal that lets a smaller
`acquire` through are not put off either. `VanishedTakerStoriesTest.anItemThatIsPutJustAfterATakerHasFrozenIsKept` is expected to fail.

**Cost.** A `put` or `release` waits about 200 ms behind a killed taker. After the node of Redis takers was killed, the 18 calls took 5.7 s and
nothing was lost. Calls that share a batch with one that is put off are sent again too. A client that takes over 200 ms to reconnect goes to the back of the line.

**Tests.** `VanishedTakerStoriesTest`, in which eight cases fail without the second fix.

**Case.** `record/known-dead-taker-loses-item`.
