# A driver with other cores or memory grew every tree again

**Found by** the independent test of a forest's machinery (`chores/restart-on-other-cores-begins-again`).

**How it showed.** A successor with two cores in place of three grew all 120 trees again. Another `worker_memory` did the same for files, and for tables that no worker holds.

**Cause.** The job's key had a digest of slices whose number came from the cores. For files it listed the pieces, whose number came from the memory, and the name of the teams' stage has their layout.

**Fix.** The digest is the same however the rows are cut, and the key lists files. A driver with another `worker_memory` begins a new round of the job, as after a lost file, which keeps the finished trees.

**Cost.** With another `worker_memory` the table is binned again, and the earlier bins stay until the job ends. Files with other names are another job, since two fits that differ only in their files must not take each other's place.

**Test.** `test_a_driver_with_other_cores_workers_and_memory_keeps_the_finished_trees` in `python/tests/test_forest_parts.py`.
