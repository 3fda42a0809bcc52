# Partitions around an archive were dropped

**Found by** the independent test of the clients and connectors, as the case `zipped-partitions-are-dropped`.

**How it showed.** Shards given as `zip://0.csv::year=2024/0.zip` had no column `year`.

**Cause.** Only the innermost path of a chain was searched for folders.

**Fix.** Every path is.

**Test.** `test_partitions_around_archives_are_columns`.
