# The simulator gave no room to a node that moves were waiting for

**Found by** the simulator, in seed 1400023954 at 6ea61fd4. The product was right.

**How it showed.** All calls had been answered, but three groups never moved. A new node had room for 43,056 bytes, and the data took about 68,000.

**Cause.** A seed with tiny heaps gets more room only if it stalls while some node is short. That counted the groups that a node holds or is receiving. A move does not begin until its node has the room,
so the node that the moves were waiting for never looked short.

**Fix.** A node is also short if the groups that the plan gives it do not fit. That counts only in the wait for a healthy cluster. In the wait for clients' calls it could have hidden a hang, since
no call needs a planned move. Giving room before that wait in every seed would have hidden moves that stall though they fit.

**Test.** None but the seed, which passes on its own commit with this change alone, and is given more room once.
