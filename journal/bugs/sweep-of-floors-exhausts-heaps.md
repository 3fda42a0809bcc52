# Many departed named workers ran a half-full node out of heap

**Found by** the run of all older cases, in `fleet/adding-nodes-exhausts-heaps`, whose workers failed before its nodes were added. It was never released.

**How it showed.** 26,000 named workers each added to 20 counters on nodes of 256 MiB. Once the nodes were half full the work slowed tenfold, and a node died. 0.5.0 finished in 35 s.

**Cause.** Since 05a240d3e, every small client counts as a holder of results once they hold much together. A search should return 128, but it stops only between segments of the table, which have up to 24,000 clients.
So the node made tens of thousands of calls of its own at once. In the heap dump those that waited or had timed out took about 150 of 250 MiB.

**Fix.** What a search finds beyond 128 is kept for the next ones.

**Test.** `FreedResultsTest.aCrowdOfSuchClientsIsSweptAFewAtATime` fails without it. The workers now finish in about 45 s on a busier machine.
