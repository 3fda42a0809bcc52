# Sparse merges of large integers stalled their group

**Found by** the independent test of values' forms, as `forms/sparse-merges-of-ids-stall-their-group`.

**How it showed.** Of 2,000 merges of 3 KB, under 300 were done in 37 s, and a counter in the group missed its deadline.

**Cause.** When a block's bound left no room, the check for overflow added all its terms into 65,536 fresh elements, twice.

**Fix.** The check looks only at the places that the merge gives. `TermIndex`, which is held weakly, remembers what the short terms add up to.

**Tests.** `CallCostsTest.sparseMergesOfLargeIntegersUnpackNoBlocksAndStillFindOverflow`.
