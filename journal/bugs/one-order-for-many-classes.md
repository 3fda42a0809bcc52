# One order could not hold the odds of many classes

**Found by** the independent test of models and predictions.

**How it showed.** With 33 classes, riders with two stations each scored 0.52 against 0.97. Values that shift ten classes lost up to 0.10.

**Cause.** Second classes counted only up to 32 classes, and a category had one column. Its main direction also depended on which of several equal eigenvectors the machine's library chose.

**Fix.** Only the pairs of classes that occur are numbered, and a category gets a further column for each class that it tells of. The direction comes from a fixed start. Such fits take two to three times as long. [The design](../categories-by-one-rule.md) has the figures and the costs.

**Tests.** `test_category_battery.py`, on `riders_50_stations` and `shifts_10_classes`, and `test_a_category_of_many_classes_has_further_columns_that_every_interface_knows`. The cases are `trees/second-class-is-lost-among-33-classes`, `trees/known-many-classes-score-below-target-encoder`.
