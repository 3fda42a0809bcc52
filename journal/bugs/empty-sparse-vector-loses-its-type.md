# An empty sparse vector of doubles was printed as one of longs

**Found by** a search for other cases of the values that the command line printed with the wrong type.

**How it showed.** `muster call` printed `sparse:5` for both, so a copy or a `compare-and-set` of the printed text was of another value.

**Cause.** Only the elements showed the type.

**Fix.** The one of doubles is printed and read as `sparse:5:float64`.

**Test.** `ValueTextTest.anEmptySparseVectorOfDoublesIsReadBackAsOne`.
