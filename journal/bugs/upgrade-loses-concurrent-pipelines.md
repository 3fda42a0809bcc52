# An upgrade still lost pipelined writes if many large ones ran at once

**Found by** the independent test of the nodes' fixes.

**How it showed.** 24 connections sent pipelines of 45 KB to one group of 0.3.0. The upgrade lost 324 of 2,160 confirmed increments.

**Cause.** [The replay](upgrade-loses-pipelined-writes.md) remembered only 256 KiB of refused holds, and forgot some whose `run` was still to come.

**Fix.** Holds of the last two seconds are kept up to 8 MiB. One on an object that no replica could have taken for small is not kept at all.
A group that held more than that at once can still lose some, which the README's known issue on pipelines covers.

**Cost.** Up to 8 MiB of heap for each group that has replayed such holds, which its node's budget does not count.

**Test.** `WaveTest.manyLargeOldHoldsAtOnceAreAllRemembered`.
