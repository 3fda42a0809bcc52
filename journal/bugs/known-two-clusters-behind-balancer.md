# Two clusters behind one load balancer

**Found by** the independent test of earlier suspicions. The manual had admitted it.

**How it showed.** Six workers behind one balancer got 120 answers with 60 different indices.

**Cause.** The check compared addresses, and there was only one.

**Fix.** A welcome ends with the node's own address. If that is not what the client dialed, or what its name resolved to, something stands
between them, and the client greets the same address six more times at once, before its first call. A balancer that takes backends in turn
or by fewest connections shows both clusters to seven connections, unless six nodes of one stand in a row. One that draws evenly at random
hides the other cluster from one client in 64, so a fleet fails loudly.

**What has no fix.** A balancer that sends each client always to one cluster, as by a hash of its address, gives that client the very bytes
that a single cluster would. The two clusters never hear of each other either. So nobody can notice, unless the worker is told which cluster
is meant, which is what a namespace's token does. `AddressesTest.twoClustersBehindABalancerThatKeepsEachClientToOneAreRefused` is expected to fail for it.

**Cost.** Six more handshakes at the start of a client that has no such token and reaches its node through a balancer, a proxy, NAT or
a name that resolves to another address than the node advertises.

**Tests.** `AddressesTest.twoClustersBehindOneBalancerAreRefused` and `aNodeThatIsReachedAtItsOwnAddressIsGreetedOnce`, and Python's
`test_two_clusters_behind_one_balancer_are_refused`.

**Case.** `leads/known-two-clusters-behind-balancer`.
