# An independent check of fitted models, warm starts and chores

The checker had written none of this. Fleets were separate processes on four cores of a busy machine, with three nodes and SeaweedFS on loopback.
scikit-learn 1.9.1 was the oracle for quality. No fault changed a bit of a model or lost one. The wrong results all needed no fault, and most of them involved categories.

## What did not hold

| Find | Without the trigger | Cause | Outcome |
|---|---|---|---|
| With a column of text, `a.estimators_ += b.estimators_` scored R² 0.83 for 0.92. Reordering a warm start's trees also changed its predictions. | Exact with numbers alone | A tree's orders were known only by its position. | Each tree carries a mark, and a foreign one is refused. Shuffled sliding windows then agreed through `save`, pickles, `to_sklearn()` and `predict_to`. |
| An Arrow table's dictionary of floats or truths lost its gaps, in `fit` and `predict`. | Right in pandas, and with text | NumPy gets a value for such a gap from PyArrow. | Mended. So are the spellings of intervals in Arrow and of days in CSV. |
| Ordinary tables passed for copied ones. A ledger with subscriptions scored 0.75, and rates by postcode 0.00. | 0.998 and 0.43 | A value whose rows were all equal was pooled, even if it truly decided the target. | Mended: 0.997 and 0.43. |
| Oversampling went unnoticed beside a few small integers: AUC 0.66. | 0.74 with a continuous column | Equal rows that were no copies disagreed, and outvoted the copies. | Mended: 0.75. |
| The mending of those two opened a leak. With 200 positives oversampled and a column of ids, AUC was 0.51. | 0.78 without the ids. With 400 positives they did no harm. | 200 ids with 100 copies each looked like common values. | Mended: 0.75. |
| `score(source)` failed on workers that lived 12 s, though `fit` had succeeded on them. | Passed with long lives | Tasks were cut to take a minute or two. | They are cut smaller now. That case was not run again. |
| With `oob_score=True` and lives of 20 s, `fit` failed after its last tree. | Passed with no such score, and with long lives | One task took all the trees. | The first mending still failed. Its tasks had 2²⁶ descents, and a descent took 330 to 650 ns. With lives of 60 s it passed, though one worker died at its limit. With tasks half as large, 60 trees passed on lives of 20 s and quiet cores. The first case, with 200, was still scoring when it was stopped after 150 s. |
| By levels, an oversampled table with two continuous features scored AUC 0.77, against 0.79 by whole trees. | Equal without copies, or with eight such features | Copies count as trials below three continuous features, so those pass for codes. | Open when this check ended. |

These smaller things remain:

- In a table that was loaded twice, a column of ids gets an importance of 0.17, or 0.42 at depth 6. A regression at that depth falls from 0.31 to 0.27. Deep forests lose under 0.01.
- A table of small integers and one long-tailed category is not noticed to have been loaded twice, which costs 0.02 to 0.03 of AUC.
- By whole trees, a sparse matrix gives other trees than its dense form, though of like quality. By levels the two were always equal.
- A category of 32-bit fractions is spelt otherwise once pandas has read it back from CSV, and a fifth of its rows then got other predictions.

## What held

| Subject | What was tried |
|---|---|
| Chores | Over 20 drawn fits on 2 to 5 launched workers with 4 or 7 MiB each, some living 15 s. Workers were killed singly and all at once, terminated, and frozen for some seconds or until the run had closed. Drivers and nodes were killed. Rows moved through S3, a folder or the cluster. Trees, out-of-bag predictions and probabilities were always those of one process, and no file was left. |
| Whole nights | Four of `fit`, `score`, `predict_to` and `save` on uneven Parquet and CSV files in S3, with models larger than a worker. Besides kills, a proxy failed or cut a twentieth of the requests, or all for 15 s. A lasting outage failed the fit with the file's name, and the next driver gave the same model. |
| One folder, one file | Two models scored side by side on one run. Of two calls on one folder, one or both failed, and the folder held one whole output. After five kills of a publishing driver, `_SUCCESS` never stood beside a partial output. After three of a saving one, the file was one of the two models. |
| Large models | A model of over 1 GiB, with 27 trees left in storage, and one with 120 classes' out-of-bag predictions there. Each outlived a warm start, its run and the next run of that name, and was then scored, saved and loaded. |
| Mixtures | 550 draws of estimator, growth, weights, `class_weight`, `max_samples`, limits on leaves, labels, gaps, categories and sparse input. Warm starts, also from pickles and saved files, gave the single fit's predictions. Every way of predicting agreed bit for bit. Some draws ended early, at a `max_samples` beyond the later table. |
| Weights | 108 comparisons with scikit-learn, with weights from even to one row that outweighs the table. With default parameters none was 0.02 worse. With `min_weight_fraction_leaf=0.01` three regressions were, by under 0.03. |
| Launchers | A forest, its score and its predictions on real Slurm, also with all jobs cancelled during the run, and on Lambda's stand-in while it throttled. With `launch=False`, 50 workers were planned and one came, and one was planned and three came. |

## Wrong guesses

- `max_samples=0.2` with heavy weights looked up to 0.12 worse than scikit-learn. There the share is one of the total weight, so it drew many more rows. With an equal count, a random forest's regression scored the same.
- Two runs passed the checker's limit for a hang, and then finished with the right model. One read a model for every thousand rows through a slow proxy. The other's workers lived 15 s on crowded cores.
- S3 seemed to keep one entry after a run. It had the storage folder's own name and nothing below it, and was gone at the next look.

Not tried: Kubernetes, cut links, a full cluster, and more than five workers at once.
