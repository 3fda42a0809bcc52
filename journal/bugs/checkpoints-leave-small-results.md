# Checkpoints freed nothing of clients that held little

**Found by** the independent test of the fixes to the Redis port (`checkpoints-leave-small-results`).

**How it showed.** Redis workers each took one item of 3 KB by number and stored a checkpoint. Their quota filled for good.

**Cause.** The sweep passed over every client with less than 4 KiB in a group, however many there were.

**Fix.** It looks at every client that has a record if the namespace is over its quota, or if the node is half full and the clients of the namespace hold 64 KiB in the group together.

**Cost.** While room is short, a node makes more calls to ask for floors, within the same bound for each search. This was not timed.

**Tests.** `FreedResultsTest.clientsThatHoldLittleEachAreSweptOnceTheyHoldMuchTogether`.
