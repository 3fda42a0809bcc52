# A CSV file beside a Parquet file was fetched many times

**Found by** the independent test of lakes, as `tables/csv-beside-parquet-is-fetched-many-times`.

**How it showed.** A CSV file of 39 MiB was downloaded and parsed 20 times.

**Cause.** If any file was Parquet, all were cut into pieces, and each piece of a CSV file read all of it.

**Fix.** A file that the driver has seen to be CSV is not cut. A later piece of any other CSV file reads only its head.

**Cost.** None.

**Test.** `test_a_csv_file_beside_parquet_files_is_read_once` in `test_lake.py`.
