# The simulator's checker gave a take its neighbour's item

**Found by** the simulator's seed 1200000509, at 04da412d5. The fault was the checker's, not the product's.

**How it showed.** A queue's `size` was not linearizable. One client had a `take` that it gave up, beside a `poll` that then returned item 21.

**Cause.** `Confirms` reads from the frames which item a given-up take was confirming, and chose the latest grant, which was the poll's. It noticed the mistake
when the poll returned that item, but did not look again. So the take's real item, which the client rightly put back, had no explanation, and was not owed either.

**Fix.** It now looks again, among the grants that were confirmed while the take was under way. The same trace, with the same hash, then passes.

**Test.** `ConfirmsTest.aGivenUpTakeIsNotHeldToTheItemOfATakeBesideIt` fails without it.
