# Two signals together garbled a blocking client's large merge

**Found by** the independent test of the Python client.

**How it showed.** SIGINT and SIGTERM came back to back, as when Ctrl-C also reaches a launcher. 9 of 94 workers left garbage in a sum.

**Cause.** The first exception cut a write short. The second landed in the `except` block that would have dropped the connection.

**Fix.** No cleaning up depends on an `except` block. The next turn sees that the last one never ended, and starts over
([interrupts](../python-interrupts.md)).

**Test.** `test_interrupts.py::test_an_exception_at_any_line_garbles_no_call_and_loses_nothing` raises a second time after every other exception.

**Case.** `python/two-signals-garble-merge`.
