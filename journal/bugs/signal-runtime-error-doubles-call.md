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

**What is left.** A handler that raises another `OSError` while a link reads is still taken for a broken connection, and one that raises a
`MusterError` for a refusal. Neither was tried.
