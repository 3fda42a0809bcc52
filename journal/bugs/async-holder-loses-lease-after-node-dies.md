# An `AsyncClient` stopped renewing once the node that it was given had died

**Found by** the independent test of the clients, in the case `clients/async-holder-loses-lease-after-node-dies`.

**How it showed.** The client moved to another node and all its calls worked, but no lease was renewed again, so a second worker got its permit and its item. Forks and pickles of such a client could not connect.

**Cause.** Renewals go on a spare connection. Like every other copy, that began from the client's settings, without the nodes that welcomes had listed.

**Fix.** One object, `Learned`, holds the listed nodes, whether they have been reached, and whether the cluster has ever welcomed the client. A spare shares it, so it follows nodes that are replaced during a long hold, and its first `DENIED` is no longer final. Each fork and pickle copies it afresh, also when the pickle takes over an earlier copy's connection. Listed nodes stay apart from the given ones, or `prefer-given` would prefer them too. A copy begins at a given address unless listed ones are known to be in reach.

**Tests.** `python/tests/test_copies.py`.
