# A fit as stages of tasks, in one long call for each worker

## The problem

[Growing depth first](depth-first-forests.md) took 6.2 to 7.9 s for a million rows, where the target was a quarter of oneDAL's time. Half of that went before the first tree.
Surveying and binning were ordinary calls that read each file three times, and could not split a large one. The driver numbered equal rows, at nine bytes for each row.
A launched run's bins passed through the driver, and one failed read discarded the forest.

## The design

A stage is a function with one task for each of some items. The driver posts an order that names the stage's set, and each worker's one call follows the orders.
A task's result goes to a shelf under a new name, and the task commits that name. So an object needs neither an atomic write nor equal bytes from every attempt.
A stage's name has the table's digest, which lets a later driver reuse whatever is done. Without a run, threads do the same stages.

**The survey is merged by tasks, and not by the store's sums.** A sample and each feature's 1,024 lowest values are no sum, minimum or maximum. Sending them to the driver
would take 0.8 MB from each of thousands of tasks. Rounds of tasks merge sixteen results each, and the categories' tallies use the same rounds.

**Every driver reads every file once.** A file's size and time would spare a new driver that, but a copy that keeps both would then give a stale model without a word.

## Tickets

Equal rows must be drawn independently, so something besides a row's contents must tell them apart.

| Option | Why not |
|---|---|
| The driver numbers equal rows | It needs memory for each row. |
| Workers number them, by ranges of hashes | It keeps the model free of the rows' order, but takes one more stage, in which every task reads from every other. |
| Equal rows are numbered within blocks of places | A block can lie in two tasks. |
| The row's place in the table | Chosen. No cut changes it, and it needs only the census's counts. The model then depends on the rows' order, as scikit-learn's does. |

scikit-learn's checks shuffle weighted rows and want the model of repeated ones. So a table of up to a million cells, which is one task, still numbers its rows by contents.

## What it takes now

A quiet machine with 32 virtual cores of an AMD EPYC. Three nodes and eight workers shared eight cores, and the times include opening the run and starting the workers.
The table has a million rows of 100 features in eight files, and the forest 32 trees of depth 20. Each line is one seed, with the two in turns.

| Muster, s | oneDAL from memory, s | Ratio | Scores |
|---|---|---|---|
| 4.02 | 20.05 | 5.0 | 0.801, 0.796 |
| 4.10 | 18.33 | 4.5 | 0.806, 0.802 |
| 4.57 | 19.59 | 4.3 | 0.803, 0.800 |

In an earlier sitting, before the reader's last gains, oneDAL took only 15.7 to 17.2 s and Muster 4.0 to 4.6, so the ratio was about 4.0. The engine before this work took 5.3 to 5.5 s there.
The first use of the model takes 0.3 s more, since scikit-learn's trees are made only then. With that the ratios above are 4.0 to 4.7.

| Listing | Starting and reading | Survey | Edges | Binning | Loading and growing |
|---|---|---|---|---|---|
| 0.15-0.18 | 0.8-1.0 | 0.3-0.4 | 0.2-0.3 | 0.25 | 2.0-2.4 |

A new worker began its first task 0.2 to 0.4 s after the run was opened, and had read its file after 0.7 to 1.0 s.
400,000 rows took 1.72, 1.59 and 1.71 s from 6 files, and 2.15, 1.79 and 1.92 s from 200, with one model. The first pair is 1.25 times apart, and the others 1.13.

On the wide probe's tables, with three workers, three runs each:

| Rows, features, trees and depth | Muster, s | scikit-learn, s |
|---|---|---|
| 2,000 × 28, 100 of 12 | 0.22-0.26 | 0.42-0.48 |
| 2,000 × 28, 1,000 of 12 | 0.96-0.99 | 4.0-4.6 |
| 100,000 × 28, 32 of 12, and with no limit | 0.74-0.85, 1.0-1.2 | 8.2-8.6, 10.8-11.6 |
| 10,000 × 2,000, 32 of 12 | 1.9-2.2 | 4.7-5.4 |
| 30,000 × 2,000, 32 with no limit | 3.0-4.0 | 23-25 |
| 100 classes, 32 of 12, and with no limit | 0.57-0.66, 1.1-1.2 | 3.9-4.0, 4.8-5.7 |
| Regressions of 40,000 rows at depth 12, and of 20,000 with no limit | 0.82-1.1, 0.86-0.99 | 13-15, 3.7-4.2 |

## What each change gained

These are CPU times on a busy machine, so only large factors count.

| Change | Before | After |
|---|---|---|
| Loading cached loops without first loading all of Numba's compiler | 0.54 s | 0.08 s |
| Two unweighted classes in one number, with their cuts judged in vectors: a tree | 783 ms | 552 ms |
| Padding that loop to whole vectors, and finding the highest merit in it | 307 ms, on the quiet machine | 318 to 332 ms. A wrong guess, kept since it is shorter |
| Transposing in squares of eight: loading the table | 0.43 s | 0.16 s |
| Drawing rows in blocks that fit the cache | 32 ms | 9 ms |

A tree now takes 0.31 s on a quiet core, which is 26 ns for a row and level. In a fit it takes 0.35 to 0.6 s, beside seven others and three nodes that are still compiling.

Loading the driver's loops on a thread was a mistake. Numba's compiler catches warnings for the whole process, so a fit with a cold cache lost some. They now load while the fit waits for its workers.

## Wrong answers that tests by others found

| Fault | Before | After | The rule now |
|---|---|---|---|
| Weights of about 1,000 had every tree draw every row | R² 0.47-0.51, where scikit-learn has 0.54 | The model of the same weights over 2,048 | Weights are counts only if all are whole and at most 16. A class's weight never is. |
| 600 common codes among many rare ones got no bins | R² 0.155, against 0.721 | 0.791 | Sixteen values with five trials each make a column wide. |
| A sample of 2% with balanced classes lost the rare one | Recall 0.02-0.09, against 0.98 | 0.97-0.99 | A sample is drawn by weight. |
| The id of a race with one winner told the label | AUC 0.985 out of bag, 0.679 held out | 0.678, 0.685 | Values whose means are too alike for chance share the pool's rank. The pool is left out of that test, as lone runners all win. |
| Uneven weights spoiled a category's order | R² 0.47, against 0.57 | Not mended | Ignoring weights gave 0.59, and capping them 0.52 to 0.55. But a table of clicks and misses weighed by their numbers then lost its category (AUC 0.52, from 0.70), so means are weighted again. |
| Six graded classes | Accuracy 0.61, against 0.76 | 0.72-0.73 | The first principal component is tried too, and the order that tells more out of fold wins. |
| A rare third class | Balanced accuracy 0.57, against 0.78 | 0.72 | Classes' effects are in their own standard deviations. |
| A full regression tree on the largest table that fits | 2,324 MiB in a worker | 1,633 MiB | The tree is not copied, and a row counts 200 bytes, not 160. |

Whole weights from 0 to 11 that are no counts still score 0.40 where scikit-learn has 0.45. Scaling them too would fail scikit-learn's check that weights mean repeated rows.

## Cases

`lakes/one-read-error-discards-forest` refuses reads only after 128 trees. No file is read by then, so it cannot measure. `test_forest_front.py` fails reads and writes in each stage instead, for a while and for good.
