# Behind a load balancer, a client stayed on a node that was cut off or frozen

**Found by** the independent test of the Java client. Python's client did the same.

**How it showed.** The worker's calls timed out for 65 s and it opened no new connection, while a new worker was served at once.

**Cause.** A client looked for an address other than the one in use. Pinned, it had none. Unpinned, it tried the nodes' own addresses for
ever, though it could not reach them.

**Fix.** An address that is not the node's own, as the welcome shows, does not count as in use: it may lead elsewhere next time. It is
chosen like any other, at most once a second after a word to move on. A client that is pinned to a node's own address stays there as before.
It costs nothing else.

**Tests.** `AddressesTest.aPinnedClientThatIsToldToMoveOnDialsItsBalancerAgain` and
`aClientThatCannotReachTheListedNodesLeavesAFrozenOneByWayOfItsBalancer`, and their likes in Python's `test_addresses.py`.

**Case.** `java/balancer-client-stays-on-cut-off-node`.
