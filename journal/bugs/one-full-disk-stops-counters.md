# One node's full disk made every counter answer `FULL`

**Found by** the fault suite's `full-disk`, when it was run with [its stricter check](loosened-full-for-poll-and-remove.md). No release had it.

**How it showed.** Another program filled one node's disk. Until that node had stopped, its groups refused even additions to counters that existed.

**Cause.** Since [offers count the disk](named-reads-fill-low-disk.md), such a node offered no room for any call's record.

**Fix.** While a disk is low, an unnamed client's call is taken if it adds no data and at most 1 KiB of records.

**Cost.** At first those records were not held to the heap's reserve either, which [could end a node](low-disk-lifts-heap-reserve.md).

**Test.** `SmallDisksStoriesTest.aCounterStillCountsWhileAnotherProgramHasFilledOneDisk`.
