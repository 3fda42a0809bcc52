# One lost compare-and-set kept every replica busy for over a minute

**Found by** the independent test of memory, as `room/one-compare-and-set-stalls-group`.

**How it showed.** The value was 6,000 sparse rows and a version, in 7.5 MB.

**Cause.** Unless all the bytes were equal, `Canonical.areEqual` unpacked both sides of every block.

**Fix.** Two sparse blocks are compared by their places and values.

**Tests.** `CallCostsTest.aLostCompareAndSetUnpacksNoSparseBlocks`.
