# Unpickled copies of a client closed each other

**Found by** the independent test of the Python client.

**How it showed.** Two threads each unpickled a client. One left its `with` block, and the other's wait failed.

**Cause.** All copies in a process were one client, to save a connection for each of a pool's jobs.

**Fix.** Each copy is a client of its own. It gets the connection of an earlier one on its thread once nothing refers to that. Counting
users was suggested, but a copy that is never closed would then keep another's `close` from withdrawing its takes.

**Cost.** Copies that are alive together each have a connection.

**Test.** `test_pickling.py::test_closing_one_copy_leaves_another_open`.

**Case.** `python/pickled-copies-close-each-other`.
