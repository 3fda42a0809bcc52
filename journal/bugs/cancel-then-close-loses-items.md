# Cancelling consumers and then closing lost items

**Found by** the independent test of the Python client.

**How it showed.** Twenty asyncio consumers were cancelled, and their client closed at once. 12 of 40 workers lost 20 items each, with no error.

**Cause.** The takes had been answered, so `close` found nothing under way. The cancelled tasks then ran, and handed their items to a client that had ended.

**Fix.** A request is under way until its caller has taken the outcome, and `close` waits for those that hold something. It takes an
item back from a task whose loop has stopped. Should a caller give up later still, the next `close`, or the interpreter's exit, gives its item back.

A `close` in a signal handler had the same gap, since it left the work to the call that it had interrupted. It does that work itself.

**Cost.** `aclose` can take one more turn of the loop.

**Tests.** In `test_interrupts.py`: `test_consumers_that_are_cancelled_as_their_items_come_lose_none`,
`test_closing_takes_an_item_back_from_a_task_whose_loop_has_stopped` and `test_a_signal_handler_that_closes_the_client_sees_the_closing_through`.

**Case.** `python/cancel-then-close-loses-items`.
