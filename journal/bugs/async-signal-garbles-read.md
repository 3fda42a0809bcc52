# A signal made an asyncio client return an array that was never stored

**Found by** the independent test of the Python client.

**How it showed.** `KeyboardInterrupt` stopped the loop during a large `get`, and the program ran the loop on. 4 of 68 workers got a wrong array.

**Cause.** The exception landed between `recv_into` and the count of what it had filled, so later bytes overwrote those.

**Fix and cost.** As for [the garbled merge](async-signal-garbles-merge.md).

**Test.** `test_interrupts.py::test_an_exception_at_any_line_garbles_no_call_and_loses_nothing`, whose sockets move bytes in pieces.

**Case.** `python/async-signal-garbles-read`.
