# Weights, telling categories, extra trees and warm starts

## Weights that looked like counts

Whole weights up to 16 were drawn as that many rows. A row of weight 5 is then in 99% of the trees, so there was hardly any bagging: R² was 0.40 where scikit-learn has 0.45. Dividing the weights by 10 changed the model.
The rule existed for `check_estimator`, which wants a whole weight to give exactly the model of repeating its row. scikit-learn's own forests are excused from that check.

| Option | Result |
|---|---|
| Excuse ours too | Users who run `check_estimator` would see it fail. |
| Draw equal rows as one, so that repeats act as a weight | A table of few distinct rows, as with two boolean features, would get almost no sampling within a cell. Not built. |
| Draw as many rows as the table has distinct ones | It changes unweighted models of such tables. Not built. |
| Let the copies fade with the number of rows | 30 rows that weigh 1,000 each would be in every tree. Not built. |
| Let them fade with the total weight | Chosen. A row has at most 256 ÷ that weight copies, so there are none beyond 128. Whether a weight is whole plays no part. |

So the exact equivalence is kept only for tables as small as the check's. The same table now scores 0.438 by whole trees and 0.437 by levels, against 0.447 for scikit-learn behind a `TargetEncoder`.
Light rows are now thinned against the mean weight, and no longer against the power of two below it. That showed that the total was rounded in decimal, which a scale of 2,048 does not survive. It is now rounded in binary.

Trying odd scales found two more faults, both in whole trees. Targets of 1e-8 gave a constant model, as they do in scikit-learn, and weights of 1e250 gave poor splits. Both are now scaled by a power of two around scikit-learn's code.
Sizes whose squared errors fit no float gave NaN importances. No value in a tree could mend that, so they are refused.

## A category among many classes

With 200 classes that one category decides, whole trees scored 0.731 and levels 0.853. I first took it for a fault of whole trees alone. But levels had only been lucky: with 15 columns of noise in place of 4 they failed too, and with 30 classes as well.
A category needs a split for each class, and each node that does not try it spends its rows on noise. scikit-learn's `TargetEncoder` makes a column for each class, so its nodes nearly always try one.

The category now stands among the columns once for each class that it tells. That number is the sum of the shares of the classes' variances that its ranks explain, leaving out each row's pair with itself, so noise and ids gain nothing.
It stops where 95% of the nodes try the category, and all further entries together are at most as many as the features. Whole trees get real copies of the column, and their nodes are renumbered afterwards.

| Table | Before: trees, levels | After | `TargetEncoder` |
|---|---|---|---|
| 200 classes, accuracy | 0.731, 0.853 | 0.853, 0.852 | 0.853 |
| One common class and eight rare ones, balanced accuracy | 0.844, 0.842 | 0.842, 0.843 | 0.881 |

The second did not move, so what it lacks lies in the order, and not in how often it is tried.

## Extra trees on bins

A cut is drawn from the node's key and the column, so it is the same in one worker and in a team. Drawing evenly among the bins' numbers would need no values. But 96 of 255 edges lie in the tails, so over a third of the first cuts would fall there, even for a uniform feature.
The cut is therefore drawn between the middles of the outer filled bins. The loop still counts a histogram, which the teams need anyway, and judges one cut with the same code as any other.

These have 20,000 rows of 12 features and 30 trees, with one seed. Each cell has scikit-learn's score, and then that of levels. Whole trees scored exactly as scikit-learn did.

| Features | Regression | At depth 6 | Two classes | At depth 6 | Five classes, leaves of 10 |
|---|---|---|---|---|---|
| Normal | 0.768, 0.765 | 0.490, 0.493 | 0.887, 0.878 | 0.803, 0.800 | 0.598, 0.610 |
| Uniform | 0.840, 0.840 | 0.470, 0.467 | 0.900, 0.898 | 0.792, 0.809 | 0.644, 0.654 |
| Few whole values | 0.921, 0.918 | 0.526, 0.530 | 0.875, 0.877 | 0.777, 0.803 | 0.753, 0.773 |
| Heavy tails | 0.717, 0.714 | 0.208, 0.274 | 0.838, 0.842 | 0.603, 0.679 | 0.295, 0.557 |
| Gaps | 0.557, 0.566 | 0.412, 0.420 | 0.799, 0.803 | 0.754, 0.763 | 0.483, 0.502 |
| Mostly zero | 0.687, 0.689 | 0.565, 0.567 | 0.652, 0.646 | 0.630, 0.636 | 0.439, 0.440 |
| A code of 1,000 values | 0.486, 0.485 | 0.512, 0.509 | 0.747, 0.838 | 0.750, 0.759 | 0.412, 0.538 |

Levels do better with a limit on leaves, because a node whose cuts were all refused tries further columns. `check_estimator` failed at first: its check of `class_weight` passes for scikit-learn's extra trees only because it sets `min_weight_fraction_leaf`. So that parameter was added.

## Warm starts

A tree's thresholds are plain numbers, so a batch's edges need no keeping. Only its categories' ranks do. A batch is grown on its own table's classes, and each tree is widened to all the classes when it is used. That serves a class that is missing and one that is new alike.

scikit-learn scores all trees out of bag on whatever table comes last. Here an earlier tree counts only if a fingerprint says that it drew the same table in the same way. Its thresholds then turn back into the same bins, and the score is that of a single fit, bit for bit.
Adding up each fit's votes would have been simpler, but fails if the first fit was not scored. The first fingerprint took the classes' numbers for the labels, so a table with one class renamed passed for the same. A test found that.

## Out of bag on large tables

The driver used to gather all predictions to compute one number. Workers now add up the errors as exact fractions, so the score still does not depend on the cuts. The predictions stay in storage until they are used, or lie in a mapped file.
A mapped file alone would have been one mechanism, but a billion rows would then pass 16 GB through the driver for an attribute that few read.

At first each task took all the trees, so that its time had no bound. On workers that live 20 s, a fit of 200 trees on two million rows failed after its last tree.
Cutting the rows finer would not do, since reading a large model can outlast a life by itself. So the trees go through in stages, which hand their sums on. The sums are added in the same order, so no bit changes.
Tasks of 67 million descents still failed that fit on a starved machine. With half as many it ended with no death. The bound is fixed, and does not follow the workers' lives.

## Sparse matrices

Whole trees give the matrix to scikit-learn. Levels fill in 16 million cells at a time, and then go on as for any table. A row's hash is a sum to which a zero adds nothing, so both forms get the same draws without being filled in.
Whole trees can still differ from those of the dense form, since scikit-learn's sparse splitter breaks ties otherwise.
Sparse bins would need a third loop, and were not built.

## Files that are read three times

This is not mended. It happens only if the workers together cannot hold the raw rows. `class_weight` cost a fourth read, which the census's counts now replace.

| Option | Why not |
|---|---|
| Survey during the census | A row's chance and ticket need the whole table's counts. Choosing rows by their contents takes all equal rows or none, so the sample would be unbounded. |
| A census of the labels alone | It saves one read of three, for Parquet without categories. But the census's digest is what lets a new driver trust the finished work, and each later stage's name has it. |
| Keep the rows on the worker's disk | A worker cannot see its container's quota, and on some platforms that disk is its memory. |

By arithmetic, two further reads of 100 features at 75 MB/s take 11 µs a row. A hundred deep trees take 30 µs a row if the bins fit a worker, and about 300 µs if rows must be moved.

## What it cost

These are of a million rows of 100 features from 8 files, with 8 workers and the nodes on 8 quiet cores. The two commits ran in turn, three times, and gave the same model.

| | Seconds |
|---|---|
| Before this work (7f4b2a37) | 3.31-4.08, median 3.64 |
| After it (d21aded5), with others' changes to runs and teams | 3.95-4.23, median 4.05 |
| oneDAL | 15.9-17.1, median 16.2 |

So the ratio to oneDAL was 4.0, with single pairs from 3.9 to 4.2. I did not find the cause of the 11%. The survey, whose code had not changed, was slower too, and the later commit's runs were those that shared a turn with oneDAL's.
On a busy machine the loop alone took 0.95 to 1.05 of its earlier time, and whole fits took 36-39 s of user CPU, after a first of 42, against 37-40 s. A quiet run with both commits on the same nodes would settle it.

With three workers, 200 files took 1.24, 1.20, 1.15, 1.10, 1.08 and 1.02 times as long as 6, which took 1.2 to 1.6 s. A file costs about 3 ms beyond its rows, spread over opening it, its footer and its columns.

The wide probe ran once on four cores of a busy machine, against scikit-learn 1.9:

| Rows, features, trees and depth | Muster, s | scikit-learn, s |
|---|---|---|
| 2,000 × 28, 100 of 12, and 1,000 of 12 | 0.24, 1.2 | 0.52, 5.7 |
| 100,000 × 28, 32 of 12, and with no limit | 1.1, 1.3 | 4.5, 7.6 |
| 10,000 × 2,000, 32 of 12; and the median of three more | 3.9; 3.9 | 3.0; 3.8 |
| 30,000 × 2,000, 32 with no limit | 7.9 | 18 |
| 100 classes, 32 of 12, and with no limit | 1.3, 1.3 | 3.7, 4.4 |
| Regressions of 40,000 rows at depth 12, and of 20,000 with no limit | 1.7, 1.2 | 7.4, 2.5 |
