# A released item that is too large for its record shifts a rerun's rounds

**Open.** No fix has been tried.

**Found by** reading, after [its sibling](twin-that-lost-an-item-counts-one-twice.md) was fixed.

**How it shows.** A run releases a very large item in round 0, and confirms and adds item 1 in round 1. Its rerun gets item 1 in round 0, and adds it again. The sum is 2, with no error, with or without a key.
It was run in Python on real nodes, and Java's code has the same rule.

Size alone does not do it, since a call may be 32 KiB longer than a stored value. The longest bytes that a queue takes, a full array, and a list that is nested 30 deep were all recorded and replayed.
The item must grow when it is encoded again. A list of 32,720 arrays of 256 doubles has 67,108,724 bytes from the client of 0.4.0, which does not pack arrays. Packed, it has 67,206,884, and a call's limit is 67,174,400.

**Cause.** The client makes the record by encoding the decoded item. If that gives `TOO_LARGE`, it keeps none (`_if_unconfirmed` in Python's `named_takes.py`, `NamedTake.recordOf` in Java).
Nothing is then owed, so the run's next `receive` has the same number or attempt as the one that it went on without.

**The fix to make.** In both clients, make the record from the item's bytes as the node sent them, which always fit, and delete the branch that keeps no record. Twins' records can then be compared by those bytes too.
A smaller change would keep the item owed without a record, and refuse the run's calls until it resumes. That gives no wrong answer, but such a run could never pass the item.

**Test.** `test_a_rerun_does_not_count_a_later_item_where_a_very_large_one_was_released` in `python/tests/test_items_counted_once.py` is expected to fail. It turns packing off for its `put`, and passes with 32,000 arrays.
