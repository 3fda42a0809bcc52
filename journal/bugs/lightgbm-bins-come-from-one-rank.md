# LightGBM lost features when each rank held its own partition

**Found by** the independent test of the clients (`clients-lightgbm-bins-come-from-one-rank`).

**How it showed.** With one region for each rank, R² was 0.08 against 0.995 in one process. Files in the order of time gave 0.55, and files with their own shops 0.54.

**Cause.** LightGBM has each rank bin some of the features by its own rows alone, as it does over its own sockets. A feature that is constant there is dropped.

**Fix.** Each rank builds the same reference `Dataset` before the network is installed, and bins its rows by that. Bins depend only on each feature's own values, so the ranks exchange those with their counts, thinned to eight for each bin, and make up a table that has them. Exchanging the sample's rows would have kept 1.6 GB in the cluster for 1,000 features. Only a file of text sends lines, up to 64 MiB, since no parser but LightGBM's knows what they mean. The exchange goes in rounds of 4 MiB through the same checkpoints as the splits, so a rerun replays it. The labels of pandas's categories are united first. Binary files and constructed references have their bins already, and are refused if their numbers of bins differ.

**Cost.** A set that is built from a reference has no bundles of sparse features. The cluster keeps the exchange until the namespace goes. See journal/no-part-decides.md for the times.

**Test.** `python/tests/test_lightgbm_bins.py`, with 15 forms of data.
