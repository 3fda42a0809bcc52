# A compare-and-set of sparse vectors stalled its group

**Found by** the independent test of values' forms, as `forms/sparse-compare-stalls-its-group`.

**How it showed.** A value of 2 MB that differed only in its last field kept a counter of the group from answering for 30 s.

**Cause.** The same as [for sparse rows](one-compare-and-set-stalls-group.md).

**Fix.** Sparse blocks are compared without being unpacked.

**Tests.** `CallCostsTest.aLostCompareAndSetUnpacksNoSparseBlocks`.
