# No part decides for the whole

A forest's model, its score out of bag and its key for carrying on depended on files, cores and memory. Sums of weights were rounded to hide their order, digests were of samples or of slices that the cores chose, and threads shared a sum. The rule now is that every decision comes from an exact summary that parts merge into, every digest covers all cells, and threads share out rows.

## The options

| For | Considered | Chosen |
|---|---|---|
| Sums | `math.fsum` over lists, which makes a Python float of every row and cannot sum by class | Whole halves of each term's bits, counted by exponent with `bincount`, and joined as a fraction |
| A digest | SHA-256 of slices of a fixed size. A piece of a file does not know its first row until all have been counted, so that needs a second reading. | Each row's hash times a power of its place, modulo 2**64, by class. Parts merge by one multiplication. It replaces the SHA-256 of each piece, and is no defence against someone who looks for a collision. |
| A job's key for files | The digest alone, which is not known before the job's workers have read the files. Or the columns alone, with which a loop over regions would end another region's unfinished job. | The files' names, with the digest in the name of each stage |
| Copied rows | A stage of its own, which was built, and read the files once more | A part of the survey |
| A changed tree | Read-only arrays, which scikit-learn's `Tree` cannot give. A checksum for every model of whole trees, which was built, and made 100 rows take 5 ms in place of 0.7. | A checksum only once the trees have been handed out |

## What it costs

Old and new ran alternately on four cores of a busy machine. These are the ranges of three runs, as CPU time.

| One tree of depth 2 by levels, on 600,000 rows of 50 features, so nearly all is preparation | Before | After |
|---|---|---|
| In memory | 1.27 to 1.37 s | 1.17 to 1.82 s |
| With weights and `class_weight` | 1.30 to 1.95 s | 1.42 to 1.85 s |
| From 12 Parquet files | 1.64 to 2.15 s | 1.84 to 2.37 s |
| From those, with `oob_score` | 1.60 to 2.23 s | 2.21 to 2.46 s |
| One whole tree on 200 rows | 1.6 to 2.5 ms | 2.7 to 4.5 ms |

| Rows for `predict`, with 50 trees of about 8,000 nodes | Before | After, trees not handed out | After, handed out | scikit-learn |
|---|---|---|---|---|
| 1 | 0.11 to 0.13 ms | 0.10 to 0.16 | 0.21 to 0.29 | 1.5 to 2.8 |
| 100 | 0.7 to 1.0 | 0.7 to 1.0 | 4.4 to 5.4 | |
| 1,000 | 7.6 to 8.3 | 6.0 to 8.1 | 20 to 25 | 19 to 24 |
| 5,000 | 33 to 35 | 26 to 35 | 36 to 49 | |
| 100,000 | 619 to 674 | 497 to 648 | 468 to 671 | |

| LightGBM, three ranks, each with | CPU before | CPU after | Kept in the cluster, before and after |
|---|---|---|---|
| 200,000 rows of 28 features, 10 trees | 3.6 to 3.8 s | 4.2 to 4.8 s | 72 and 451 KiB |
| 10,000 rows of 600 features, 1 tree | 3.4 to 3.8 s | 7.5 to 8.1 s | 678 and 4,841 KiB |
| 100,000 rows of 2,000 one-hot features, 10 trees | 4.1 to 5.2 s | 10.1 to 11.9 s | 16 and 21 KiB |

Every rank now finds the bins of all features, where it found a third of them. A set that is made from a reference also has no bundles, which probably accounts for the last line.

## What is left

A column with a doubtful name, such as `V1`, is taken for saved row numbers if its values are all different within each of 16 files. Files of ten rows make many features look so, and `fit` then leaves them out with a warning. A saved index is a fact about each file, so no summary of the cells alone decides it. `test_small_files_do_not_make_a_feature_look_like_row_numbers` is expected to fail.
