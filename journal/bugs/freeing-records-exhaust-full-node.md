# The records of freeing calls had no bound on a full node

**Found by** trying what [the bound on refusals](waiting-takes-exhaust-full-node.md) had left out.

**How it showed.** A node with a heap of 256 MiB was filled to its limit of 104. One unnamed client after another made 10,000 `poll`s of an empty queue at once, and then
idled. Within 30 s the node counted 291 MiB and died.

**Cause.** An unnamed client's freeing calls are always let in, so that a full node can be emptied, and so are its withdrawals. Each leaves a record, which stays until
the client's next call, or for two minutes.

**What did not kill it.** One client with an old wait made 30 million polls, and the node stayed at 118 MiB, since a client takes a new id when results pile up behind a wait.
Nor did 8 million cancelled `take`s of one client (105 MiB), or bursts of them from 323 clients (140 MiB). Nothing in the group bounded the withdrawals' records, though, so they follow the same rule.

**Fix.** Once a heap is at 1.46 times its limit, a freeing call or withdrawal is put off unless it is among its client's 128 oldest unacknowledged calls, in entries of version 4.
That is past the 1.4 times that a node takes from its peers, so emptying such a node is not slowed. A `delete` of an object that exists is never put off. The same run now stops at 152 MiB.

**Cost.** On such a node, the later calls of a burst [wait for the earlier ones](overfull-close-keeps-leases.md). The bound is for each client.

**Test.** `RoomTest.theRecordsOfFreeingCallsAndWithdrawalsHaveABound`.
