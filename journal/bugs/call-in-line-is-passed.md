# A call in line was passed by later ones for two seconds

**Found by** the simulator, in seed 1400027155 at 6ea61fd4.

**How it showed.** A worker's claim stood in a node's line for its whole lease of 1.5 s, while seven later calls were let in. [Its task's attempt then counted as failed](unheard-task-counts-as-failed.md).

**Cause.** A small call may enter a relay through the reserve or through the common share. If both were full, it stood in line for the reserve alone. The common share had room again a moment later,
and no line, so every newcomer went through it. The reserve was held by a driver's `await`, which had come to an idle relay. Such a call does not ask whether it is parked, and
is moved among the waiting only after 2 s. One call fills only the simulator's tiny reserve, but calls to a group that is failing over can fill a real one.

Printing each share's use at every admission showed this in one run. The lesson is general: whoever may take either of two resources must wait for both, or it is worse off than one that has just arrived.

**Fix.** The call stands in both lines, takes the first grant, and leaves the other.

**Not chosen.** Moving a wait out of the reserve as soon as a line forms needs a question to its group, and does nothing against calls that are merely slow.

**Tests.** `CrowdedLineTest.aCallInLineIsNotPassedByLaterOnesWhileAWaitHoldsTheReserve` and, with shares of a real size, `RelayOverloadTest.aSmallCallInLineGetsInBeforeThoseThatComeAfterIt`.
The seed passes on its own commit with this fix alone.
