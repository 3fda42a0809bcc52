# Reading a table from a lake

## The problem

`fit` took only a list of files, whose names chose their format, and read every column of each. A folder, a marker, an empty part or one timestamp failed it.
The driver learnt the columns only after the workers had read everything, and had them read it all again if a column was a saved index.

## Why not `pyarrow.dataset`

It was the plan, since it finds files, skips markers and knows Hive's folders.

| It | Which matters because |
|---|---|
| Imports pandas where that is installed: 0.38 to 0.55 s, against 0.02 for `pyarrow.parquet` | Every worker pays that, out of five seconds for a whole fit. `to_numpy()`, `pyarrow.array()` and `read_table()` import it too, so `_lake/arrays.py` reads Arrow's buffers. |
| Takes no glob, and one format for all files | Users have both. |
| Drops the listing's ETag | A changed file must be noticed. |

So fsspec lists the files, and `ParquetFile` and `read_csv` decode them.

## What the driver reads

It lists the source, and looks at 16 files. Reading all footers would tell every fault before a worker starts, but s3fs takes about 3 ms of a core for each request.
A large file is cut by its size into shares, and a worker finds its share's row groups from the footer, so the driver needs no other footer.

These are from SeaweedFS on loopback, which shared three cores with the driver on a busy machine. Each was timed twice.

| Source | Files | Listing and settling the columns, s |
|---|---|---|
| A folder with 100 partitions | 5,000 | 0.9-1.0 |
| Globs over it | 5,000 | 1.2-1.6 |
| A list of them all, for which each folder is listed | 5,000 | 1.6-1.7 |
| A list whose files are asked for one by one | 1,000 | 3.0-3.1 |

A small file then costs a worker two requests: its bytes, and afterwards its version. A wrong guess was that reading a whole object is one request. s3fs first asks for its size,
unless it is given a range.

## CSV

PyArrow parses every cell as bytes. Only a file with uneven rows, or with spaces before quotes, passes through Python's `csv` first.

Once text is a feature, one typo would silently turn a column of numbers into a category. A share of bad cells does not tell the two apart, since tickets' numbers may be
three quarters digits. The number of different values does: a column with few different numbers loses little as a category, and one with many numbers and few words is spoilt.

The kinds come from the files that the driver looks at. A column that has words only elsewhere is refused by a worker, and never misread.

## Changed rules

- Row numbers were left out only if every file's looked so, which one short file defeated. Now it is enough that the files together do. They may have gaps, and be called `level_2`.
- A partition used to become a feature once it differed among the files.
