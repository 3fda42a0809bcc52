# A refill with one large item ran a smaller node out of heap

**Found by** the independent test of memory and disks.

**How it showed.** A queue got an item of 60 MB while a node with a heap of 256 MiB was down. The data was under that node's limit, yet it ran out of heap at each of five starts.

**Cause.** An item is one chunk of a snapshot, and a download holds it several times over. Only the size of the whole state was checked.

**Fix.** A chunk that is larger than any call that the node would take needs room for two more copies. Without that the replica stays behind, and `status` says so.

**Cost.** The group lacks that replica until the item is taken or the heap is enlarged.

**Test.** `LargeItemRefillTest`.

**Elsewhere.** Allreduce totals, recorded results and staged writes are also one chunk each, so the same check covers them. We refilled an emptied node of 256 MiB
with totals or results of 14 to 60 MB in eight arrangements, once each. It caught up in six and stayed behind in two, and never exited. We did not try staged writes.
Each download is checked by itself, so the copies of several at once are not added up, and nor are those that a node makes while it writes such a chunk.
