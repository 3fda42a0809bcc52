# A failed fit gave old trees the new classes

**Found by** the independent test of runs, forests and boosting (`forests/failed-refit-relabels-old-trees`).

**How it showed.** After a cancelled second fit, the model called every elm an ash.

**Cause.** `fit` set the classes and the names of features before it grew the trees.

**Fix.** It fits a copy, and takes all the copy's attributes in one step. An earlier out-of-bag score no longer outlives its trees either.

**Tests.** `test_a_failed_fit_leaves_the_earlier_model_whole`.
