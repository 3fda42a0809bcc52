# Partitions of Delta Lake, Hudi and Iceberg were read with their outdated files

**Found by** the independent test of lakes (`tables/delta-partitions-read-outdated-files`, `tables/iceberg-is-read-with-outdated-files`).

**How it showed.** `table/day=0[1-2]` gave 2,000 predictions for 1,000 rows, and a model that had learnt labels from before their correction. So did an Iceberg table's `data`, and a Spark stream's folder.

**Cause.** A table's log was looked for only among the listed files' names, and only Delta Lake's and Hudi's.

**Fix.** A search notes the hidden names that it passes. The folders above a source are listed too, up to the first that is no partition. A log in any folder that holds one of the files refuses the source.
So does `metadata/*.metadata.json` beside any folder named `data` that holds one. Files that are named one by one stay allowed.

**Cost.** One listing for each partition's folder above the source, and one for each folder named `data`. If the role may not list those, the log is not seen, and a warning says so.

**Tests.** `test_no_part_of_a_table_with_a_log_is_read_but_by_its_files_names` and `test_a_partition_of_hudi_is_known_by_its_own_marker` in `test_listings.py`.
