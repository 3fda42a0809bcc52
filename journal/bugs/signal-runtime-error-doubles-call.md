# A signal handler's `RuntimeError` doubled a call or lost an item

**Found by** the independent check of a record of both clients' requests.

**How it showed.** Of 1,122 Python calls that such a handler interrupted, 9 named adds ran twice, and 6 takes lost their items. A handler's
`TimeoutError` often never reached the caller.

**Cause.** The engine caught `RuntimeError` and `ValueError` as its own refusals, so a turn that had been cut short ended as if it were
whole. Links took a `TimeoutError` for a broken connection.

**Fix.** The engine's refusals have a class of their own. A link passes on a `TimeoutError` that lacks the system's number, and other places
pass on what did not come straight from the built-in that they called.

**Cost.** None.

**Tests.** `test_interrupts.py` raises, at every line, an exception that is of all those classes.

**Other `OSError`s.** A link still took a handler's other `OSError`s for a broken connection, so they never reached the caller, and a
`BlockingIOError` dropped the bytes just read. A link now passes on any error that came through a function which was given its caller's frame,
as a handler is. `test_a_signal_handlers_os_error_is_not_taken_for_the_connections` shows it.

**What is left.** A handler that raises a `MusterError` may be taken for a refusal, and one that has deleted its frame argument is not
recognized. Neither was tried.
