# Bins that have no cliff, and training on the data that was given

## The problem

Past 67 million cells, `growth="auto"` changed from whole trees to 32 bins of equal rows. A table of 4,194,304 rows gave a recall of 0.941 on a class in
the top 1% of amounts, and one more row gave 0. It now gives 0.941 on both sides. Two faults of reading were as silent: a saved index became a feature,
and `simplecache::` gave a warm worker the file of the night before.

## The edges

We began from a prototype's rule for 255 bins: zero apart, 32 cuts from a tree on the feature alone, 48 geometric ranks in each tail, and then halving
the fullest bin. The table has how far levels fall short of scikit-learn in R² or average precision, on `tests/hard_tables.py` at 150,000 rows.
The tests' tolerance is the mean and four deviations, and they use a seed that is not among the ten.

| Table | 0.6.0, three seeds | Now, mean of ten | Deviation |
|---|---|---|---|
| Lognormal | 0.41 to 0.48 | -0.002 | 0.013 |
| Pareto, both tails | 0.34 to 0.37 | 0.000 | 0.004 |
| A heavy target inside a uniform feature | 0.64 to 0.66 | 0.003 | 0.003 |
| 98% zeros | 0.09 to 0.29 | 0.002 | 0.004 |
| Outliers of 1e30 | 0.42 to 0.43 | 0.002 | 0.013 |
| Smooth | 0.001 | -0.001 | 0.001 |
| A class in the last 0.02% | 0.68 to 0.75 | 0.002 | 0.017 |
| A class in an inner 0.04% | 0.72 to 0.77 | 0.012 | 0.025 |
| The same, with 30% gaps | 0.70 to 0.80 | 0.013 | 0.019 |
| The same, among 13 classes | 0.56 to 0.70 | -0.059 | 0.057 |
| 1,000 codes | 0.95 to 0.96 | 0.003 | 0.000 |
| Classes by 1,000 codes | 0.46 to 0.55 | -0.220 | 0.035 |

With random weights the first, seventh and eighth gave 0.000, -0.013 and 0.011. On 4 million rows in 40 files sorted by the feature, the two rare classes
scored 0.729 and 0.724, where the true rule scores 0.722 and 0.728.

| Change to the prototype's rule | Why, and what it gave |
|---|---|
| 64 cuts by target, not 32 | The heavy target scored 0.974 with 32 and 0.983 with 64, beside 0.988. No other table moved by more than its noise. |
| The sample favours rare classes, rare powers of two of the target, and heavy rows | An even sample of 100,000 has one row of a band of 0.001%. The test of such a band finds both ends to five rows in a million. |
| So the extremes carry no targets | They are two partitions of each column, and merge trivially. |
| Each class has the same say, and a regression has a channel of ranks | By arithmetic, a rare class's first cut gains less Gini than the common classes' noise, and outliers would take every cut. Neither was measured alone. |
| Cuts by target choose among about 3,000 places | The driver does not load Numba. The places crowd where rare rows are. |
| Thresholds midway across a node's empty bins | Less than hoped: 0 to 0.003 of R² for full trees on 10,000 rows, and 0 to -0.005, within the noise, on rare classes. It is kept since it needs no new field, and an exact tree does the same. |

## The survey

A row is in the sample if its ticket hashes below its chance. So parts merge by concatenation, and send about 100,000 rows between them however many they are.
The chances need the table's counts, so levels read the files once more than before. One pass that keeps the least hashes would have each file send a whole sample.
Whole trees now take no sample at all.

Tickets from contents alone would make the sample independent of how a table is cut into files. But a table with few distinct rows, in many files, would then
have each sampled ticket in every file, and a sample of few distinct rows. So a file's digest salts its tickets: the files' order does not matter, but their cut does.
A file sends twice its share of the 1,024 extremes, which an engine that merges surveys in the store need not do.

## Codes

A bin is a byte, and every feature's histogram has the same length, so wider bins would have charged every feature. Instead a feature's finer edges are dealt
among further columns of 255 bins, each of which splits the same feature. The loops did not change. A feature gets them if finer bins explain over 1% more of
a channel's variance in the sample, and five deviations more than chance.

| Table, at 150,000 rows | Levels | Whole trees |
|---|---|---|
| 2,000 codes, where the prototype had -0.03 | 0.887 | 0.893 |
| 10,000 codes | 0.794 | 0.774 |
| 3,000 codes of very uneven counts | 0.878 | 0.883 |
| A rare class in 3% of 3,000 codes | 0.393 | 0.130 |
| 1,000 codes whose effect changes sign with another feature | **0.128** | 0.890 |

Levels win where a node tries few features, since one of the code's columns is nearly always among them. The last row stays a limit: no test of one feature sees it.
All features share 16,256 finer bins, and `fit` warns if that leaves over 5% hidden, as with 40,000 codes.

A wrong guess was that the sample's rows are separate trials. A table with each row three times had all 20 features taken for codes. Copies now count once, if three
features have many values. With fewer, equal rows are just what codes look like.

That left copies passing for codes on one or two continuous features. The harm was not in their wide bins, but in the further tries that codes get: both features were tried at every node,
and the trees were too alike. So wide bins keep that rule, and further tries count equal rows once, unless 5% of the different rows share their features with one of another target.
These are 60 trees on two features, over three seeds, by the area under the curve. The last row is a regression's R².

| Table | scikit-learn | Before | Copies count once, for the bins too | Once for the tries alone, as chosen |
|---|---|---|---|---|
| Oversampled | 0.753 | 0.744 | 0.731 | 0.752 |
| Oversampled, at depth 12 | 0.794 | 0.785 | 0.783 | 0.795 |
| Oversampled, with leaves of 20 rows | 0.794 | 0.778 | 0.789 | 0.789 |
| Loaded twice, with leaves of 5 rows | 0.772 | 0.757 | 0.756 | 0.766 |
| Loaded twice | 0.201 | 0.201 | 0.098 | 0.201 |

The same trial showed a gap that needs no copies, and is open. On just two noisy continuous features and 8,000 to 15,000 rows, trees with no limit scored 0.729 by levels against scikit-learn's 0.757,
and R² 0.197 against 0.262. At depth 8 they were equal. On one feature the bins help instead, with 0.768 against 0.670. Such small tables are grown as whole trees unless levels are asked for.

## What it costs

Seconds for 400,000 rows, with three workers and three nodes on four cores, in three alternating pairs on a busy machine with no stolen time.

| Forest | 0.6.0 | Now |
|---|---|---|
| 16 trees of depth 8, 100 features | 7.3, 4.8, 4.6 | 14.6, 12.7, 10.6 |
| The same from 8 files | 11.3, 10.5, 9.2 | 19.8, 18.5, 15.0 |
| 4 trees of depth 20 | 12.2, 10.0, 10.6 | 32.4, 30.7, 27.0 |
| A regressor's 4 trees of depth 10, 16 features | 5.3, 4.0, 4.6 | 10.2, 13.0, 13.1 |

The edges take the driver about 50 ms for each feature, however long the table. The rest is histograms of eight times the size, which every open node sends whole.
Passes keep their limit, so there are up to eight times as many. Codes cost most: 2,000 took three to four times as long as whole trees in one process, and 10,000 eight times.

A half-done forest of 0.6.0 begins again, since its objects are found by a fingerprint that covers the binning. A driver of 0.6.0 was killed in its fourth pass
with calls waiting. The new one began at the first pass and gave one process's model, also with `max_bins=32` on features of ten values, whose edges are the same.

## Saved indexes

Names such as `Unnamed: 0` are certain. `index`, `X` and `V1` are what pandas and R call row numbers, but also what people call features, so their values decide, in
all shards, with a warning. Leaving out any column that counts up was rejected: a day's number does that too.

## Caches

Invalidating the outermost file system missed both a cache's files and the listings beneath an archive. Of 15 forms of URL on stand-ins for S3 and HTTP,
0.6.0 trained on old data with seven and failed with four. All 15 now follow the file. Caches of whole files get an empty folder for each reading, since they may
be there for a server without ranges. A cache of blocks is left out: beneath an archive it closed late, and made its folder again. The innermost file system is kept
and its listings are cleared, as a new one for each file would look up credentials again.
