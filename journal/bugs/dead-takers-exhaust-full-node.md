# Takers that died could double what a full node held

**Found by** reading the rules of [admission](../admission.md).

**How it showed.** A node with a heap of 256 MiB was filled with 204 items of 530 KB. Unnamed clients polled one each, and exited before they
acknowledged it. The node then held 204 MiB, against a limit of 104 and the 146 that it is meant to bear. It survived, as nothing else was using it.

**Cause.** An object keeps a large value in chunks, but a recorded result was one array, which takes a whole region of the heap once it is
over half of one. An unnamed client's `take`, `poll` and `remove` are never refused, so that a full node can always be emptied.

**Fix.** A result that would waste over an eighth of its size is kept in chunks too, also as a snapshot is loaded. The same run now leaves
104 MiB. Only the form on the heap changes, so old log entries need no gate.

**What else was considered.** Making such calls wait would stall a node's emptying for the two minutes that a dead client's results are kept.

**Cost.** One more copy of each such result as it is recorded, and perhaps one to answer a retry.

**Test.** `RoomTest.takersThatVanishLeaveAFullNodeWithinWhatItCanBear`.
