# Hive's partition columns were dropped silently

**Found by** the independent test of outside libraries and platforms, as a lead.

**How it showed.** Files under `year=2023` and `year=2024` gave a model with no year.

**Cause.** Such a column is only in the names of the folders.

**Fix.** A folder of that form is a column if it differs among the shards, or names the label or the weights. One that all shards share tells no rows
apart, and may lie above the table. One that holds no numbers cannot be a feature, and a warning names it. Refusing it would have left no way to train
on a table that is partitioned by date.

**Tests.** `test_partitions_that_tell_shards_apart_are_columns` and `test_partitions_that_cannot_be_features_are_named`.
