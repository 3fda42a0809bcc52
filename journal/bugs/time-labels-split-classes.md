# Equal times in two units became two classes

**Found by** the independent test of the clients and connectors, as the case `time-labels-split-classes`.

**How it showed.** Shards with the same three timestamps in microseconds and nanoseconds gave six classes. No release had it.

**Cause.** Labels of different types were compared as text.

**Fix.** Timestamps and durations are compared in the finest unit, and are refused beside any other kind.

**Test.** `test_shard_labels.py`.
