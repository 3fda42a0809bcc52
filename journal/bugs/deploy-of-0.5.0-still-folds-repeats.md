# A list that 0.5.0 made a set still lost its repeats

**Found by** the independent test of the operator's tools, as the case `deploy-of-0.5.0-still-folds-repeats`.

**How it showed.** `[7, 7, 8]` became `[7, 8]` at the object's next change after the upgrade.

**Cause.** A fold was refused only if the history noted another shape, and 0.5.0 noted none.

**Fix.** It is always refused, unless the items are of a type whose repeats one version can store by itself: an `Object`, a container, or a record with one of those. There the history still decides.

**Test.** `NewVersionTest.aListThat050MadeASetIsNotFolded`.
