# Monitoring called a party missing while its large reduce was held (D6)

**Found by** the project's own [check of rounds](../checking-rounds.md), which left it open.

**How it showed.** For up to 10 s, `muster barriers` and the status page listed no wait, or named parties as missing that had long come.

**Cause.** A round's piles stay at their homes until all parties have come. A call on the allreduce has them logged first, but `$range waiting` names no object, and so did not.

**Fix.** That question has all of its group's held piles logged, and follows them. It waits at most 700 ms, since the status page gives a group 1.5 s, and a pile may be long or its home dead.
Adding the held parties to the answer would cost no total. But an offer names its object only by a hash, the object need not exist yet, and the answer may be made on another thread.

**Cost.** While the status page is open, a round whose parties come over several seconds logs up to one total for each second, instead of one in all.

**Tests.** `HeldRoundStoriesTest.monitoringSeesTheHeldParties` and `monitoringDoesNotWaitForAPileThatCannotCome`.
