# `RerunsIT` gave its clients the addresses of nodes that had not joined

**Found by** CI, on 4e5f8225.

**How it showed.** A client got `NO_NAMESPACE`, since one of its addresses was "not the address of a member".

**Cause.** The test makes clients while `LocalCluster.add` starts two nodes, whose addresses are listed before their processes exist. A node waits three seconds
for such an address to become a member's, and then refuses, as docs/networks.md says. On a busy machine a start takes longer. A pause of seven seconds
before the launch made the test fail in the same way. Only the test was wrong.

**Fix.** Those clients get the cluster's id with the same addresses. The workload and the checks are unchanged, and the test passes with that pause.
