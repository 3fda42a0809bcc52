# A signal garbled an asyncio client's large merge

**Found by** the independent test of the Python client.

**How it showed.** A worker merged a million ones in a loop, its SIGTERM handler called `sys.exit`, and a `finally` made one more call.
In 9 of 88 workers the stored sum then held values such as 4e+252, with no error.

**Cause.** The exception landed after `send` had returned and before its count was stored, so the same bytes went out again inside
the frame. Only the blocking driver dropped its connection after an exception.

**Fix.** Both drivers use the engine only in turns, and a turn that follows one that was cut short first drops every link
([interrupts](../python-interrupts.md)).

**Cost.** A reconnection after such an exception, and a little time in each call, which that page gives.

**Test.** `test_interrupts.py::test_an_exception_at_any_line_garbles_no_call_and_loses_nothing`.

**Case.** `python/async-signal-garbles-merge`.
