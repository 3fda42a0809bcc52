# With a rare class, a category gave the labels away

**Found by** a new independent test of models. No release had it: it came with [steady ranks](../categories-by-one-rule.md).

**How it showed.** With 1.5% of fraud and 30 rows to a merchant, the AUC was 0.64 held out and 0.96 out of bag. 0.7.0 had 0.74 and 0.74.

**Cause.** A common value stands by its whole mean, which holds each row's own label, and a value was common by its count of rows. But it is the events that hide a label. With under one to a value, a rank says that the value has an event exactly when the row is one.

**Fix.** If the folds agree, a row counts for twice the share of the rows that lack the commonest target, both towards a value's eight rows and towards the table's one common value in twelve rows. That share comes from the sample of targets, so it covers regressions with many zeros, and weights cannot hide it.
Among many classes, each class decides for itself: a common value's whole share of it is used only if a row of that class has about three others of it in its value. That allows for how strongly the values tell the class, so riders keep their stations.

| Table | Score and excess out of bag, before | After | scikit-learn's score |
|---|---|---|---|
| `one_event_in_70` | 0.637, +0.322 | 0.743, +0.002 | 0.754 |
| `one_event_in_70_deep` | 0.599, +0.236 | 0.640, -0.048 | 0.644 |
| `one_event_in_12` | 0.739, +0.114 | 0.769, -0.006 | 0.768 |
| `churn` | 0.652, +0.119 | 0.661, -0.008 | 0.659 |
| `few_claims` | -0.031, +0.107 | 0.005, -0.001 | 0.005 |
| `rare_class_beside_two_common_ones` | 0.718, +0.109 | 0.747, -0.003 | 0.756 |

**Cost.** `grades` fell from 0.876 to 0.851, where scikit-learn has 0.785. No other table of the battery lost over 0.006.

**Test.** Those tables in `test_category_battery.py`, and `test_nor_do_those_of_values_with_many_rows_and_few_events`.
