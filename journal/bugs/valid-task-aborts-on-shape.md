# A valid task was aborted for a clash of shapes

**Found by** a test that compared random tasks with the same writes made through the client, as `valid-task-aborts-on-shape`. It came with the fix of
[tagged-maps-skip-shape-check](tagged-maps-skip-shape-check.md), and was in no release.

**How it showed.** A task merged into a key, removed the key, merged another shape, and then set the key. Its set was aborted, although the writes were valid in their order.

**Cause.** A home checks the keys that its batch sets or removes, and names them beside each merge so that the group leaves them alone. A piece that only set such a key
named none. The group therefore compared the batch's merges into that key with each other, without knowing what lay between them.

**Fix.** The group compares a batch's merges only at keys into which the arriving piece itself merges. Clashes with other batches are still found at every key that it writes.

**Tests.** `ShapeStoriesTest.aTaskMaySetAKeyIntoWhichItHasMergedTwoShapesInTurn`.
