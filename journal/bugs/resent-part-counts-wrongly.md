# A resent part doubled or lost a task's writes

**Found by** the independent test of sets of tasks.

**How it showed.** A task merged a vector of ones six times, in two parts. The second part was sent again through a node with another heap.
The set ended as done with a sum of 8, or of 4.

**Cause.** How a node cuts a part into pieces depends on its heap, but the pieces' names were the batch and a count. A group answers a
second `stage` of a name with the first one's ticket, so the receipts mixed two cuttings.

**Fix.** Each staging of a part puts 34 random bits into its turns, below the part's number, so that it has names of its own and the parts
stay in order. A fixed limit on what is added up was suggested, but heap estimates also shape the cut. Tickets are still needed against a
node's own late copies.

**Cost.** The pieces of a part's first copy hold their room until the set gives them up.

**Tests.** `StagedRoomStoriesTest.aPartThatIsSentAgainThroughANodeWithAnotherHeapCountsOnce`.

**Case.** `sets/resent-part-counts-wrongly`.
