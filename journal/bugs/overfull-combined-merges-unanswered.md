# An overfull node left combined merges unanswered

**Found by** the independent test of the latest fixes to nodes.

**How it showed.** Of a burst of 300 vector merges, 112 got no answer in place of `FULL`.

**Cause.** [A call that is put off for its floor goes back to its client](overfull-close-keeps-leases.md), but a combined call stayed with its relay, which sent it again with the same floors.

**Fix.** The group refuses such a total, so its members go back to their clients and come again alone, with current floors. Only the reply changes, so entries apply as before.

**Cost.** Those merges travel once more, uncombined.

**Test.** `OverfullNodesTest.soIsEveryMergeThatIsCombined`.
