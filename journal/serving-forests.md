# After the fit: predicting, scoring files and saving

## The problem

A fitted forest could only predict rows in memory, through scikit-learn's trees. To score a table, users shared `to_sklearn()` with the workers and wrote their own calls.
That needs scikit-learn on every worker, and a model that fits each. The only way to keep a model was a pickle, which depends on the versions of two libraries.

All figures are from four cores of a 2.8 GHz Xeon, whose other cores were fully loaded. The host stole no time when we looked, but the same case varied by up to a factor of two between runs, so compare only within a row.
Each is the median of three turns, taken in alternation.

## The loop

A split takes 16 bytes, against scikit-learn's 64 for a node, and leaves are kept apart. A threshold is rounded down to float32, which decides every float32 cell as before.
Threads share out the rows and not the trees, so the sums have one order, and equal scikit-learn's with one thread bit for bit.

Seconds for `predict_proba` on a quarter of the rows of four of the tables in `python/bench/predict.py`, with seed 0:

| Option | rare | shallow | deep | wide |
|---|---|---|---|---|
| scikit-learn | 0.562 | 0.867 | 0.705 | 0.366 |
| The compact nodes, one row at a time | 0.680 | 0.932 | 0.640 | 0.371 |
| A block of rows level by level, with no branches | 0.559 | 0.550 | 0.243 | 0.147 |
| The same, but first parting the rows at each node that 32 or more reach | 0.387 | 0.299 | 0.250 | 0.142 |
| That with blocks of 2 MiB in place of 512 KiB | 0.430 | 0.370 | 0.239 | 0.135 |
| **That with blocks of 512 KiB, and as few as 64 rows in place of 256** | 0.382 | 0.336 | 0.243 | 0.105 |

The last change affects only the wide table, so its other cells show the noise.

**Smaller nodes alone gained nothing.** A row's next node depends on its last, so each wrong guess and each miss of the cache is paid in full. Moving many rows at once overlaps them.

**Going level by level was first thought enough,** since it won on the four tables that it was written against. On a table that it had not met, with a rare class, it only tied, and with four threads it lost: 0.89 s against 0.67.
Nearly all rows take one path there, so the processor guesses right for scikit-learn. Parting a node's rows keeps the threshold and the column in registers, and needs far fewer instructions for a step.

The chosen loop, on seed 90210. Each cell has Muster's time and then scikit-learn's, for the same trees, and every answer was compared. The loop was tuned on rare, shallow, deep and wide, and never on the others.

| Table | Rows | First call, ms | 1 row, ms | 1,000 rows, ms | All, s | With threads, s | apply, s |
|---|---|---|---|---|---|---|---|
| rare | 1,000,000 | 16 | 0.19 / 3.16 | 2.00 / 6.49 | 1.520 / 2.288 | 0.630 / 0.756 | 0.323 / 0.446 |
| shallow | 2,000,000 | 6 | 0.29 / 3.88 | 1.67 / 6.95 | 1.957 / 3.985 | 0.695 / 1.234 | 0.131 / 0.331 |
| deep | 200,000 | 222 | 0.38 / 5.59 | 14.96 / 56.05 | 1.532 / 2.729 | 0.523 / 1.072 | 1.003 / 2.491 |
| regression | 200,000 | 298 | 0.31 / 4.86 | 16.63 / 62.96 | 1.055 / 5.413 | 0.355 / 1.503 | 0.881 / 4.794 |
| wide | 30,000 | 137 | 0.25 / 9.88 | 21.23 / 50.77 | 0.479 / 1.235 | 0.247 / 0.525 | 1.018 / 2.073 |
| stumps | 2,000,000 | 2 | 0.32 / 1.13 | 0.37 / 1.04 | 0.106 / 0.213 | 0.100 / 0.195 | 0.013 / 0.026 |
| gaps | 300,000 | 58 | 0.14 / 2.56 | 5.65 / 26.53 | 0.914 / 2.601 | 0.449 / 1.116 | 0.775 / 1.941 |
| frame | 500,000 | 61 | 3.35 / 6.96 | 5.26 / 15.68 | 0.732 / 2.331 | 0.315 / 0.888 | 1.030 / 2.434 |
| categories | 500,000 | 156 | 19.28 / 72.46 | 25.19 / 96.36 | 1.557 / 4.488 | 0.482 / 2.347 |

The table of 100 classes was timed only with the loop that goes level by level: 1.48 s against 3.15 for 100,000 rows.

The first call also packs the trees, which took up to 0.3 s here, and loads Numba unless a fit has done so, which takes about half a second. So one small prediction in a new process is slower than scikit-learn's.
Sparse rows go to scikit-learn's own loop, since dense blocks of a very wide table would cost more than the trees.
AVX-512's gathers were not tried, as workers' images are built for AVX2.

## The saved model: one file

| Option | Why not |
|---|---|
| A folder with a manifest and a file for each tree | Workers could write it. But saving over a model must delete the old files, and two savers can then delete each other's. A copy of half the folder is also easy to make. |
| Writing straight to the URL | fsspec closes a file when its block fails, and on S3 that commits the part that has been written. |
| Trees on bins, with their edges | They are smaller, but the format would be tied to the engine's sums, and whole trees would need a second one. |

So the file is written beside its place and then moved. Each block has a digest, and `load` checks them all, even of trees that it leaves in the file. Otherwise damage would show only in the night's scoring.
A tree's numbers are checked too, since the loop follows them blindly.

A regressor of 64 trees with 1.3 million nodes each made a file of 1,372 MB in 43 s. `load` took 1.3 s from the page cache, and 285 MB with the interpreter.
Three workers with a `worker_memory` of 400 MiB then scored 390,000 rows with its 1,079 MB of packed trees in 29 s. Their peaks were 406 to 417 MB, and the driver's 899 MB.

**The driver is the limit for such a model:** it took about 24 of those 29 s to pack the trees. About half of that is the detour through scikit-learn's form, which keeps the estimators' side to one list of trees.
Workers could read a saved file's blocks themselves. That was not built.

## The folder of predictions: drafts, which the driver moves

| Option | Why not |
|---|---|
| Workers write the final names | A paused worker of an earlier driver can add an old model's file after the new output is complete. And a rerun that meets a bad file has already destroyed the earlier output. |
| Refuse a folder that is not empty | Every retry of a night would need glue to empty it. |
| Skip the files that an earlier driver has finished | Only reading a source file shows that it has not been mended since, and the model may be a new one. |

The price is a copy and a deletion for each file on an object store. On a local SeaweedFS, replacing 278 files took the driver 5.5 s under a profiler, beside 7.4 s for the scoring.

**A kept column needs one type,** or readers take the first file's and fail on the others. Guessing from a CSV file's head would refuse a valid table whose ids later turn to text, with no remedy.
So workers report their types, and the pieces whose types are too narrow are done again.

**Tasks were first too long.** They aimed at a minute or two, and a file was cut by memory alone. Workers that lived 20 s could fit a forest of 200 trees, but died in each task of scoring a file of 55 MB.
Now a task's bytes times the trees are at most 2^30, and those workers finish. The price is that a model which a worker cannot keep is read more often; the figures for the large model above are from before this change.

**Duplicates of late tasks were turned off.** A cold worker's second attempt outlived its job, missed the deleted trees, and showed as an error in the record of a run that had gone well.

**Arrow and Python spell differently.** A pandas category of truths is `True` in a frame, but comes back from Parquet as plain truths, which Arrow spells `true`. Every row then counted as an unseen value, and accuracy fell from 1.0 to 0.5 with no error. Floats had the same fault.

## The guide

Its night has 16 lines. On its table the forest's average precision is 0.363, and that of the true risk 0.364.
`pandas.read_parquet("s3://...")` uses Arrow's own S3 client, which knows nothing of `FSSPEC_S3_ENDPOINT_URL`. The guide passes `storage_options={}` so that pandas goes through fsspec.
