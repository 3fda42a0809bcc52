# A weighted forest depended on how its rows were cut into files

**Found by** the independent test of a forest's machinery (`chores/class-weight-model-depends-on-files`).

**How it showed.** With `class_weight="balanced"`, 2 of 6,000 tables gave another forest from a file than from memory, and up to 8,881 of 60,000 predictions differed.

**Cause.** The weights were added as floats, part by part, and the total was rounded to 40 bits to hide the order. The classes' factors were rounded to six digits likewise. Two sums can fall on either side of a boundary, so that only made differences rare.

**Fix.** `_forest/exact.py` adds floats with no rounding, and a summary holds the total as a fraction. Both roundings are gone. Two sums that a BLAS library could share among its threads are now plain ones.

**Cost.** Weighted fits may differ from those of 0.7.0. See journal/no-part-decides.md for the times.

**Test.** `test_files_workers_cores_and_memory_change_nothing` and `test_sums_are_exact` in `python/tests/test_forest_parts.py`.
