# A LightGBM rerun with other rows passed if they were a subset

**Found by** the independent test of the clients.

**How it showed.** A rank that trained on `Dataset(table).subset(indices)` was run again with another table. The model changed, with no error.

**Cause.** [The checksum of its rows](lightgbm-rerun-other-rows-passes.md) covered only the indices, since a subset's rows are in its reference.

**Fix.** It covers the reference too.

**Cost.** The whole table is read once more, and not only the subset's rows.

**Test.** `test_the_checksum_covers_every_form_of_rows`.
