# What was left of pandas's index failed a fit, or became a feature

**Found by** the independent test of outside libraries and platforms (`field/parquet-without-its-index-crashes`).

**How it showed.** A file with the index's metadata but not its column gave `KeyError`. With the column but not the metadata, `__index_level_0__`
became a feature.

**Cause.** The metadata alone said which columns to drop, and all had to be there.

**Fix.** The columns that are there are kept, unless the metadata or their name says that they are an index.

**Tests.** `test_what_is_left_of_a_pandas_index_is_no_feature`.
