# A late write did not abort its set once the given node had died

**Found by** the independent test of the clients, in its case `clients/late-write-not-aborted-after-node-dies`.

**How it showed.** A worker's only given node died, and it went on through another. A write after its task had ended was then lost, while the set
stayed done.

**Cause.** The abort goes by a spare connection, as do renewals that are held up. That was a new client with the first one's settings, and its failure
was dropped.

**Fix.** A client and its spares share what has been learned: the cluster's id and nodes, the namespace, and whether a node has welcomed them. A copy
made once would be stranded if the nodes were replaced later. A client that is still open insists on an abort that got no answer, and `close` throws
if it has not got through.

**Tests.** `SpareConnectionTest`.

**Python's client** has the same fix, shown by `test_a_late_write_still_aborts_its_set` and `test_an_abort_that_got_no_answer_is_seen_through_or_reported` in `python/tests/test_copies.py`.
