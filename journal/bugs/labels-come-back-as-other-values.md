# Some labels were predicted as other values

**Found by** the independent test of the clients and connectors, as the case `labels-come-back-as-other-values`.

**How it showed.** Seven days came back as the text `604800`, integers from 2^63 as text, and `13E345` as 347 digits. No release had it.

**Cause.** Any unknown Arrow type was cast to text, and a number past `int64` was spelt afresh.

**Fix.** Durations and `uint64` keep their type, larger numbers stay as they were written, and times of day and extension types are refused.

**Test.** `test_shard_labels.py`.
