# Java: a result that was too large for the heap was fetched for ever

**Found by** the independent test of the Java client.

**How it showed.** A worker with 64 MiB waited for a value of 30 MiB. It fetched it 88 times in 45 s, and its caller never heard.

**Cause.** The `OutOfMemoryError` only ended the connection, so the call was sent again.

**Fix.** The client skips such an answer and keeps the connection. After the third, the call fails with an unknown outcome.

**What else was considered.** Failing at the first would lose a taken item to a moment's shortage.

**Cost.** None.

**Tests.** `SmallHeapTest`.

**In Python.** A `MemoryError` while reading a reply fails only that call:
`test_connection.py::test_a_result_that_memory_cannot_hold_fails_only_its_own_call`.

**Case.** `java/result-over-heap-hangs-wait`.
