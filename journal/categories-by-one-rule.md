# Categories: steady ranks, further columns, and folds that each column chooses

This replaces much of [the first design](categories.md).

## The problem

Each guard for categories had been added for one table, and ended by dropping the column. So 0.7.0 scored R² 0.00 on postcodes and -0.92 on prices, where scikit-learn had 1.00 and 0.99. There were four causes:

1. One rank had to hold a mean and also name a value. Folds give a value five numbers, which destroys its identity. Rounding restored the identity, and blurred the mean.
2. A guard that guessed wrongly cost the whole column, though plain codes would have cost little.
3. Copies were guessed once for the whole table, though an id and a shop need different folds.
4. Clipping was one-sided, and merged the largest targets.

## The method

The yardstick is the better of scikit-learn's forests behind a `TargetEncoder` and on plain codes, with 30 trees and three seeds. A table is out if it loses over 0.03, or if its excess out of bag is over 0.06 above the yardstick's.
Most of the generated tables are in `python/tests/category_tables.py`. The real ones are from the R packages lme4, modeldata, dslabs and nycflights13.

A first study compared whole designs on 92 tables:

| Design | Losses over 0.03 | Over 0.1 | Leaks | Sum of losses |
|---|---|---|---|---|
| 0.7.0 | 26 | 13 | 5 | 6.8 |
| Shrunk means, folds by place | 29 | 19 | 18 | 8.1 |
| The same, folds by contents | 29 | 22 | 12 | 11.1 |
| Those with a second column of codes | 25 | 10 | 13 | 3.3 |
| A column for each class | 25 | 15 | 21 | 6.9 |
| New folds and a drawn class for each tree | 28 | 24 | 20 | 9.9 |
| An order from each tree's own rows | 37 | 21 | 13 | 8.9 |
| Steady ranks for common values, codes if the folds show nothing, and folds by column | 14 | 1 | 1 | 1.0 |

The last was then improved on 129 tables, ten of them real. Of those, 0.7.0 has 45 out, with losses of 9.1 in all. The final design has 8 out, with 0.68. Those tables also guided it, so the test runs other seeds.

## What each step gained

| Step | Table | Before | After | Yardstick |
|---|---|---|---|---|
| Unseen values stand amid the codes, since trees cut off an order's ends | Races of uneven sizes | 0.766 | 0.800 | 0.802 |
| | Shares of a group | 0.427 | 0.474 | 0.455 |
| New ids of a classification get a rank apart from the rows that were not copied | Oversampled to a balance | 0.677 | 0.797 | 0.783 |
| A value's copies are estimated from how uneven its folds are | Common values, oversampled | 0.839 | 0.881 | 0.868 |
| 32,768 common values, and not 4,096 | 10,000 values that decide a sign, one seed | 0.42 | 0.62 | |
| A further column for each class | Shifts of ten classes | 0.486 | 0.545 | 0.552 |
| | Six grades | 0.748 | 0.874 | 0.788 |
| | Shifts of 100 classes, in 32 columns | 0.214 | 0.305 | 0.313 |
| Values that fall short of a rare class share a rank | Riders with eight rides | 0.709 | 0.765 | 0.784 |
| Nodes try more of the widened columns | The same | 0.765 | 0.783 | |
| | One of 80 classes | 0.669 | 0.686 | 0.703 |
| Both of those | Flights' destinations, real | 0.741 | 0.768 | 0.786 |
| A further column of codes for common values | Slopes and levels | 0.700 | 0.779 | 0.773 |
| | Slopes of 15 rows | 0.171 | 0.268 | 0.223 |
| Rows that repeat by chance are no copies | Five trials of each product and size | 0.683 | 1.000 | 1.000 |
| | A price list of four rows | 0.618 | 0.729 | 0.722 |
| If those have little noise, all values are steady | A price list of nine rows | 0.871 | 0.970 | 0.921 |
| Nor are equal rows whose targets differ | A noisy menu | 0.592 | 0.882 | 0.832 |
| Copies may differ in a row number | Values, loaded twice | 0.751 | 0.817 | 0.791 |
| | Ids, oversampled | 0.538 | 0.857 | 0.834 |
| Rows that are equal in three continuous features are copies | Growing exports | 0.756 | 0.807 | 0.781 |
| Far targets are squeezed twice | One target of 1e15 | 0.688 | 0.714 | 0.716 |
| A tiny table needs less proof of an effect | 60 rows, over 40 seeds | 0.512 | 0.535 | 0.537 |

The second row is an exception for classes. In a regression, a new id stays with the rows that were not copied, which scored 0.53 against 0.42 after the high targets had been oversampled.

The first study had dropped the shrinkage for each class. A test of 70 classes, of which the values tell two, then found the order ruined, so it came back.

## What failed

| Idea | Result |
|---|---|
| Hiding one fold of races, as with ids | Finishing places fell from 0.229 to 0.171, and a panel of quarters from 0.951 to 0.912. |
| Other folds' means for common values in the classes' columns | Riders among 50 stations fell from 0.993 to 0.899. |
| Steady ranks for all values whenever folds go by place | On noisy tables the excess out of bag rose from about 0 to 0.13. |
| Taking tables with 3% of unique rows for copies, and not only those with 10% | It mended the exports, but a menu fell from 0.845 to 0.659. |
| 128 columns for a category, and not 32 | No table gained over 0.012. |
| Fewer steps of the mean, so that codes count for more | With two, 19 of 44 tables were out. |

## Many values

The first count keeps 262,144 values, so that a column of ids stays cheap. With evenly common values, an overflow used to leave nothing. Each column now also keeps the 2,048 values with the least hashes, with exact counts.
That sample says whether the values recur, how many there are, and whether they are measurements, and it is the same however the table is cut. If they recur, a second count keeps as many as fit.

| Values | Rows | R² | 0.7.0 | The process grew by |
|---|---|---|---|---|
| 300,000 | 3 million | 0.91 | 0.28 | |
| 1 million | 5 million | 0.89 | | 1.5 GB |
| 3 million, with a warning | 15 million | 0.62 | | 3.0 GB |

The last column is of a whole fit in one process, with the table in memory.

## What stays open

| Table | Muster | Yardstick | What was tried |
|---|---|---|---|
| Postcodes with a latitude, of which many are new | 0.44 to 0.47 | 0.52 | Hiding the column for a half or a quarter of the values gave 0.470 and 0.472. The trees learn noise from the latitudes of the rows that stand for new values. |
| A menu whose equal rows have equal targets, with four or nine rows for a dish | 0.60, 0.85 | 0.76, 0.94 | It is byte for byte a bootstrap. Steady ranks gave the second 0.97, and took the exports from 0.756 to 0.716. With two classes as the target it loses 0.04. |
| Students' ratings of lecturers, real, with no limit on the trees | 0.033 | 0.068 | No steady rank at all, or fewer steps, did not help. A generated likeness loses 0.04, and 0.005 with `min_samples_leaf=5`. So the encoder's folds probably act as noise that keeps deep trees apart. |
| Out of bag, after oversampling beside ids | 0.17 too high | 0.07 too high | The ids let a row's copies vote on it. |

Copies that differ in a row number are found in a sample, so a table of about a million rows hides them.

On four sets of seeds, three of them fresh and two for each growth, the study's 80 generated tables were all within the ordinary tolerance but for the latitudes, and for two tables in one set.
There the slopes of 15 rows leaked just over 0.06, and 500 values that decide a sign lost 0.037. In the second, both forests train on codes drawn by lot, and on seeds 0 to 5 they scored 0.620 and 0.621.

## What it costs

These are seconds of CPU for a whole fit by levels in one process, three times each and alternately, on a busy machine. The bytes are those of a row's bins.

| Table | 0.7.0 | Now | Bytes |
|---|---|---|---|
| 480,000 rows, ten numbers and ten categories of 5 to 50,000 values, two classes | 1.1 to 1.4 | 1.9 to 2.1 | 20, now 33 |
| The same with ten classes, where the accuracy rose from 0.208 to 0.235 | 2.1 to 2.4 | 5.4 to 6.7 | 24, now 99 |

The night's table has no categories. [The bins' costs](bins-for-detail.md#what-it-costs) are measured on it.
