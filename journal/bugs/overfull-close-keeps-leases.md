# An overfull node releases no lease

**Found by** the independent test of the latest fixes to small heaps. It is open, and no fix has been tried. 0.3.0 keeps the lease too.

**How it shows.** On a node at 1.46 times its limit, a client closed with 200 leases and 150 items to give back. None of those calls was answered, `close` said so, and the permits stayed held.

**Cause.** A `release` does not count as a call that frees room, so it is refused. Why the burst went unanswered was not verified. The calls may be tried again with the floor that they first carried.

**Test.** `ChosenNumbersTest.nodesThatArePastTheirReserveServeARelease` is expected to fail. It does not show the burst.
