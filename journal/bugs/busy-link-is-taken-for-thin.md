# A node whose link was merely full was taken for one with a thin link

**Found by** `BusyHomeStoriesTest.aHomeWhoseLinkIsFullOfPulledTotalsIsNoOutlier` on limited links, which began to fail when other fixes shifted the simulator's timing. It has no case.

**How it showed.** Among twelve equal nodes, one stood aside as slow while totals passed through it.

**Cause.** Padded pulses wait behind a node's own bulk, so their lateness counted only if it moved under half of its neighbours' peaks. That had two faults. A testimony may be about the period before, so the quiet
period after a transfer counted as bad. And a peak counts both directions, so a link that is full one way moves just about half of it. The story had 71 such bad periods, and three in a row make a verdict.

**Fix.** The higher of this period's and the last one's bytes counts, against a quarter of the peaks. The first change alone left 28 bad periods, and the story still failed.

**Cost.** A link with between a quarter and a half of its neighbours' peak traffic no longer makes its node stand aside by this rule. That was not tried on real nodes.

**Test.** That story, unchanged. The stories of thin links in `SlowNodeStoriesTest` pass as before.
