# A rare slow sync kept a node's primaries away for good

**Found by** the simulator, in seeds 130010303 on 1bcb7d91 and 111012164 on 65a76fc7.

**How it showed.** Three minutes after the last fault, `status` still listed groups "to hand over to the preferred primary". That node's disk was like all
the others.

**Cause.** A slow disk must be prompt for as long as it was slow, up to 10 s. That time was counted from the first slow sync, lulls included. So
after a few at growing gaps, one slow sync in every 10 s kept the node in doubt for ever.

**Fix.** Only the slow syncs' own time counts.

**Cost.** A disk that is seldom slow gets its primaries back sooner, and calls then wait for its slow syncs. Not measured.

**Test.** `SlowSyncsTest`.

## The second case

**Found by** the simulator, in seed 400038432 on d3cae1ed. It showed in the same way.

**Cause.** The slow syncs' own time never wore off while the mark stayed. A busy spell ran it up to 4 s, after which a slow sync every second or two
kept the mark, and added to it.

**Fix.** A lull takes a quarter of its length off that time, of which at most 10 s is carried over.

**Cost.** A disk that is slow for under a fifth of the time gets its primaries back in a long enough lull. Not measured.

**Test.** `SlowSyncsTest.soDoesOneThatWasSlowForLongBeforeThat`.
