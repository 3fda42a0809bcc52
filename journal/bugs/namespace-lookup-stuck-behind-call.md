# Java: a client hung if its namespace's look-up was turned back

**Found by** the independent test of the Java client.

**How it showed.** Workers that started during a restart still waited 45 s after it.

**Cause.** The look-up went to the back of the queue, behind the calls that were waiting for it.

**Fix.** It always goes to the front.

**Cost.** None.

**Tests.** `NamespaceTest.aLookUpThatIsTurnedBackGoesAheadOfTheCallsThatWaitForIt`.

**In Python.** It had the same fault: `test_connection.py::test_a_namespace_look_up_that_is_turned_back_passes_the_calls_that_wait_for_it`.

**Case.** `java/namespace-lookup-stuck-behind-call`.
