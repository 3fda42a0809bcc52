# The labels 1_11 and 11_1 became one class

**Found by** the independent test of runs, forests and boosting (`forests/csv-labels-with-underscores-merge`).

**How it showed.** 144 labels from a CSV file became 142 integers, so no prediction equalled a label.

**Cause.** Python's `int` accepts underscores and other scripts' digits, and nothing checked that different labels stayed different.

**Fix.** Numbers follow a strict grammar. Labels stay text if codes such as 01 and 1, or 1.1 and 1.10, would merge, or if a number passes 64 bits.

**Tests.** `test_different_labels_stay_as_they_are` and `test_labels_that_may_be_one_stay_apart_with_a_warning`.
