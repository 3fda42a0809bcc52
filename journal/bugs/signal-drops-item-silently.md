# Ctrl-C dropped a served item and a lease, and `close` was clean

**Found by** the independent test of the Python client.

**How it showed.** A `take` and an `acquire` passed their deadlines and were then served. Ctrl-C during a later call lost both, in 6 of 82 workers.

**Cause.** An exception inside a turn made the driver replace its engine, and the given-up waits went with the old one.

**Fix.** Calls without a caller live in a ledger, from which the engine is built again ([interrupts](../python-interrupts.md)). The client
carries on, and `close` gives everything back. Only reporting the items was suggested, but that would have left the lease held.

**Test.** `test_interrupts.py::test_an_exception_at_any_line_garbles_no_call_and_loses_nothing` accounts for every item and permit.

**Case.** `python/signal-drops-item-silently`.
