# Tasks with many new keys stalled their group

**Found by** the independent test of sets of tasks and waves, as `waves/new-keys-stall-their-group`.

**How it showed.** Twelve tasks each merged 60,000 words into an empty map. None was done after half a minute, and other calls of that map took up to 26 s.

**Cause.** Every replica compared each piece's new keys with those of every staged piece, and again for each try that was put off.

**Fix.** The index of [staged shapes](tagged-maps-skip-shape-check.md) replaces the comparison. While all of a map's staged writes have one shape, it notes no keys at all. Otherwise it
counts shapes by key, so a piece costs in proportion to its own keys. Other pieces are read only once a key does clash. Entries of version 5 are replayed as they were.

**Tests.** `PieceShapesTest.aPieceCostsNoMoreForTheNewKeysThatAreStagedAlready`.
