# A missing label became a class

**Found by** the independent test of runs, forests and boosting (`forests/csv-missing-label-becomes-a-class`).

**How it showed.** One label spelt `NA`, `NULL`, `\N` or `#N/A` turned the classes 0 and 1 into '0', '1' and 'NA'. Java's `forest` made a class of it
too. Parquet's 1.0 beside a CSV file's 1, and `True` beside 1, could become two classes.

**Cause.** Only an empty label was missing, and one that was no number made all labels text, each shard in its own spelling.

**Fix.** `labels.py` types the labels once for all shards, and Java's `Labels` has the same grammar. Marks that can only mean no value are always
refused. Words that can be names, as NA is Namibia's, are refused only among numbers. A number from Parquet takes the spelling that other shards have
for it.

**Tests.** `test_shard_labels.py` and `CsvFileTest`, which read the same examples from `labels.tsv`.
