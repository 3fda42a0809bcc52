# A named take's error lacked its item

**Found by** the independent test of the clients, in its case `clients/named-take-error-lacks-its-item`.

**How it showed.** A named worker's confirm removed an item, but its reply was lost and the deadline passed. The error had no items, and `close` was
clean.

**Cause.** Only the unnamed take put its item in the error.

**Fix.** The error holds the item whenever a copy of the confirm may have been sent, except after `NO_ROOM`, which leaves it in its queue, and
`SUPERSEDED`, after which the number is another run's. A cancelled take has no error, so `close` throws with its item, unless a later request has had
an outcome at that place.

A client that closes waits for a confirm that is under way, as an unnamed one does (`ClosingStoriesTest`).

**Tests.** `ItemOwnersTest` gives every way to get an item a deadline, a cancellation and a `close` after each frame, and counts the item's owners.

**Python's client** has the same fix, shown by `test_a_takes_item_ends_with_one_of_its_queue_its_caller_and_the_closer` in `python/tests/test_ownership.py`.
