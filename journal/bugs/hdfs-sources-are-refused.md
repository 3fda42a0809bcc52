# Every HDFS source failed with a TypeError

**Found by** a new independent test of storage, before the release. 0.7.0 read large Parquet files there, but failed for small ones, for `save` and for `storage=`.

**How it showed.** `vars() argument must have __dict__ attribute`, before any request.

**Cause.** To find the end of a chain of file systems, the code followed any attribute called `fs`. fsspec's HDFS keeps a PyArrow object there. Behind that lay a second bug: for a range that starts at 0, fsspec opens a stream and then seeks in it.

**Fix.** A chain goes on only through fsspec's own file systems. A range is read from PyArrow's with `seekable=True`.

**Cost.** None.

**Test.** `test_hdfs_holds_a_table_a_model_and_working_files` in `test_other_storages.py`. It uses fsspec's own driver, with PyArrow's local file system in place of Hadoop's. Nothing was tried on a real Hadoop.
