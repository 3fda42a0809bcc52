# A rare slow sync kept a node's primaries away for good

**Found by** the simulator, in seeds 130010303 on 1bcb7d91 and 111012164 on 65a76fc7.

**How it showed.** Three minutes after the last fault, `status` still listed groups "to hand over to the preferred primary". That node's disk was like all
the others.

**Cause.** A slow disk must be prompt for as long as it was slow, up to 10 s. That time was counted from the first slow sync, lulls included. So
after a few at growing gaps, one slow sync in every 10 s kept the node in doubt for ever.

**Fix.** Only the slow syncs' own time counts.

**Cost.** A disk that is seldom slow gets its primaries back sooner, and calls then wait for its slow syncs. Not measured.

**Test.** `SlowSyncsTest`.
