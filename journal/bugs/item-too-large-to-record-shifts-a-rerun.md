# A released item that is too large for its record shifts a rerun's rounds

**Found by** reading, after [its sibling](twin-that-lost-an-item-counts-one-twice.md) was fixed.

**How it showed.** A run releases a very large item in round 0, and confirms and adds item 1 in round 1. Its rerun gets item 1 in round 0, and adds it again. The sum is 2, with no error, with or without a key.
It was run in Python on real nodes, and Java's code has the same rule.

Size alone does not do it, since a call may be 32 KiB longer than a stored value. The longest bytes that a queue takes, a full array, and a list that is nested 30 deep were all recorded and replayed.
The item must grow when it is encoded again. A list of 32,720 arrays of 256 doubles has 67,108,724 bytes from the client of 0.4.0, which does not pack arrays. Packed, it has 67,206,884, and a call's limit is 67,174,400.

**Cause.** The client makes the record by encoding the decoded item. If that gives `TOO_LARGE`, it keeps none (`_if_unconfirmed` in Python's `named_takes.py`, `NamedTake.recordOf` in Java).
Nothing is then owed, so the run's next `receive` has the same number or attempt as the one that it went on without.

A node stores 32 KiB less than a call may hold, so with 32,696 arrays the client sent a record, and the node refused it.

**Fix.** Both clients write the record with whole arrays if the packed one is too large to store. Every release's client puts an item in one of those two forms, so one fits. The branch that kept no record is gone.
An item that fits in neither, which only a client that mixes the forms could put, is not handed out: `receive` gets `NO_ROOM`, and `take` still works.

**Rejected.** The item's bytes as the node sent them would always fit, but every result in both clients would have to keep its bytes beside its value.

**Tests.** `UnconfirmedItemTest`, and in `python/tests/test_items_counted_once.py`, `test_a_rerun_does_not_count_a_later_item_where_a_very_large_one_was_released` and the one after it.
