# Five large targets flattened every tree

**Found by** the independent test of runs, forests and boosting (`forests/few-large-targets-flatten-levels-forest`).

**How it showed.** Five targets of 99,999,999 among 50,000 left trees of 33 nodes, and a median error of 20.6 against scikit-learn's 0.13.

**Cause.** Squares were scaled by the whole range and rounded to one integer each, so a small variance could not be told from rounding.

**Fix.** Sums and squares each take as many 64-bit digits as keep a deviation of 2^-26, which is scikit-learn's own limit, even for the lightest row.
A fixed two digits would fail again at a placeholder such as 3.4e38. Targets are measured from the point of their range that is nearest zero, the
square is that of the rounded target, and a split's merit comes from the difference of its sides' means. No row's weight rounds to zero. The error is
now 0.86 with 32 bins, and trees have 62,377 nodes against scikit-learn's 63,229. A target above 1e140 is refused, since floats cannot hold its square
beside that of the finest deviation.

**Cost.** A regression's histograms have four channels where they had three, and six if the targets reach a million. Eight trees on 500,000 rows of 20
features took 4.8 to 7.5 CPU-seconds against 4.0 to 5.8, and with the larger targets 7.6 to 12.9 against 4.9 to 5.7, in three alternating runs on a
busy machine. A classifier took 0.8 to 1.0 against 0.9 to 1.0.

**Tests.** `test_forest_tables.py`: outliers from 1e8 to 1e140, targets over 18 powers of ten, very light rows, and nodes of equal targets.
