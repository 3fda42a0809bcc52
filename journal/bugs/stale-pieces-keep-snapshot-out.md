# A replica's stale pieces kept out the snapshot that would free them

**Found by** the simulator, in seeds 210003666 and 210005796, once [no restart cleared its stalls](loosened-restart-with-larger-heaps.md).

**How it showed.** A follower fell behind in the middle of a long call. It then refused every snapshot for want of heap, though the group's data fitted.

**Cause.** The call's pieces count as state until its last piece comes, or a snapshot replaces them. The check of a snapshot's room did not count on that.

**Fix.** The replica's pieces are taken off the growth that must fit.

**Cost.** None.

**Test.** `StalePiecesTest`.
