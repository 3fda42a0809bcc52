# A Python client's block that was raising hid the items of `close`

**Found by** the independent test of the clients, by reading.

**How it showed.** If `close` could not put an item back while its `with` block was raising, the error was only logged, without the item.

**Cause.** `__exit__` never let an error of its own take the place of the block's.

**Fix.** An error that has items is raised, with the block's as its context. Where nothing can be raised, as at the interpreter's exit, the log has the items. An `aclose` that follows an `AsyncClient`'s `close` still gets the error.

**Tests.** `test_a_block_that_is_raising_still_gets_the_items_that_could_not_be_put_back` in `python/tests/test_closing.py`.
