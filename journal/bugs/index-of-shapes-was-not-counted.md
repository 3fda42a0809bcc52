# The index of shapes took memory that nothing counted

**Found by** trying variants of the core's tests after [their fix](waiting-pieces-keep-their-group-busy.md). It was never released.

**How it showed.** While staged writes gave a map's keys several shapes, each replica kept 16 bytes for each key and batch, outside every limit. A task of 2 million such keys kept its nodes busy for over a minute.

**Cause.** Whether a replica has built the index depends on when it last loaded a snapshot, so the index cannot be in a footprint. The time went on tries that found no room: a home
sent its worker back while the last try's pieces were still being discarded. The group then saw two batches, and indexed both, though a lone batch that its home has checked needs no index.

**Fix.** Every staged merge reserves what its keys could take in the index, whether or not that is ever built: 16 bytes a key, and 128 more for a value that is not short, which may have a shape of its own.
That is part of the write's room, so it is the same on every replica and older pieces weigh what they did. The room that a write reserves for new keys is unused while it is staged, so it serves for both.
The index's table now shrinks too. A home discards a refused batch before it tells its workers.

**Cost.** A staged merge into short keys that exist takes up to three times the room. A refusal takes one more commit.

**Test.** `PieceShapesTest.theIndexOfShapesIsCounted`. It used to ask that two shapes weigh more than one, which no deterministic rule gives cheaply. It now asks for 16 bytes a key.
