# A restored vector read back with zeros

**Found by** the independent test of replicas that differ.

**How it showed.** With no fault at all, 6 of 20 restored vectors had up to 950,848 zeros in place of their ends.

**Cause.** A snapshot or digest between two pieces asked the half-loaded accumulator for its result, which it remembered. Later pieces did
not clear that.

**Fix.** A half-loaded accumulator is never asked for its result, and a piece clears it anyway.

**Tests.** `ReloadedRestoreTest.aMapOfLongVectorsWhoseSumsBeginLate`, which takes a digest after every piece and then reads the vectors.

**Case.** `replicas/restore-reads-back-zeros`.
