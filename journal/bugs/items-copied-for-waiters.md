# A primary held a copy of every item that one entry gave to waiters

**Found by** reading, as a lead of the independent test of memory, which could kill no node with it.

**How it showed.** A queue filled three heaps of 256 MiB with 297 items of 345 KB. All their leases ended at one instant, with as many receivers waiting, while others stored values of 1.1 MB in the same group.
The primary then held 220 MiB after a full collection, against 115 MiB without the copies. No node died, in about ten runs with items of 60 KB to 3.9 MB, but anything else on that heap would have ended it.

**Cause.** Each grant's result is a copy of its item. `ReplyBatcher` turns results back once too many are on their way, so those copies are garbage at once. But a slow entry is applied by another thread,
and `LateReplies` kept all its answers until the entry had ended. It bounded only reads.

**Fix.** `LateReplies` has the batcher's bound too, and answers in the same way past it: the relay asks again, and the call's record gives the result. A result that many calls share counts once.
In one run with the fix, all 305 receivers got their items, and no node needed a full collection.

**Cost.** Such results take one more round trip, as nearly all of them did before, once the batcher saw them.

**Test.** `LateRepliesTest`.
