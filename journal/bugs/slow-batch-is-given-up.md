# A set gave up batches that a live node was still staging

**Found by** the simulator, in seeds 900050737 and 901016554 at da6a2399.

**How it showed.** With short leases and a slow log, tasks never finished.

**Cause.** A group asks the set about a piece that is 2 s old. Only the worker's lease kept the batch, and that had lapsed, so every batch was given up before it could be committed.

**Fix.** A home that has been staging a batch for half a second takes a lease of 10 s on it at the set, and renews that until the decision. After a slow batch it takes the next one's lease before it begins.
A quick batch makes no further call.

**Cost.** A dead home's slow batch holds its room for up to 10 s.

**Tests.** `TaskEndingStoriesTest.aBatchThatIsSlowToStageIsKeptThoughItsWorkersLeaseHasLapsed`.
