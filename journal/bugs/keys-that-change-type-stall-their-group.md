# Tasks that changed their keys' types stalled their group

**Found by** the independent test of the core, as `keys-that-change-type-stall-their-group`. It came with the [check of shapes by key](tagged-maps-skip-shape-check.md), and was never released.

**How it showed.** Four tasks each merged into 4,000 keys of their own and then set them to text. Another object of the group got no answer for over 100 s.

**Cause.** The index told that a key had two shapes, but not from which batches. So each such piece read all other batches' writes to look for a rival.

**Fix.** `ShapeCounts` counts by batch, so a lookup names the rivals, and no other batch is ever read. A piece's own batch is read only to word its refusal.
The index keeps 64-bit fingerprints in place of keys, in about 16 bytes for each key of a batch. Two keys with one fingerprint can only make a batch wait for another, alike on every replica.

**Cost.** A key that many staged batches write has an entry for each. The index is still in no footprint, since whether a replica has built it depends on when that last loaded a snapshot.

**Test.** `PieceShapesTest.aPieceThatClashesWithItsOwnBatchCostsNoMoreForOtherBatches`.

**Later.** Pieces that were sent again [kept their group busy](waiting-pieces-keep-their-group-busy.md), and that entry lists what is still open.
