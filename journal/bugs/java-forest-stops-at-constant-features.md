# In Java's forest, a constant feature ended a branch

**Found by** reading Java's forest for the faults that Python's had on untypical tables.

**How it showed.** With one useful column among 99 constant ones, or one beside a flag, the forest did not learn a plain rule.

**Cause.** A node drew among all features, and stayed a leaf for good if those it drew were constant in it.

**Fix.** A node draws among the features that have more than one bin within the splits above it. It can still draw only features in which its own rows
happen to agree. Trying further ones would take another round of tasks. On 100 sparse and 200 one-hot columns, R² was 0.88 and 0.83, against 0.80 and
0.76 for scikit-learn with the square root of the features.

**Tests.** `constantFeaturesEndNoBranch` and `aFlagThatHasBeenUsedEndsNoBranch` in `UntypicalTablesTest`.
