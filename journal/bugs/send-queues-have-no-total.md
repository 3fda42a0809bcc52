# Links' send queues had no total bound

**Found by** a reading of the code.

**How it showed.** Each link could queue 96 MiB or more of direct memory, and a node has links to all its peers.

**Cause.** The bound, and the back-pressure on results, were for each link.

**Fix.** Long results are put off while half of the node's direct memory is in use. At three quarters a packet is dropped before it is
copied, its link is closed, and so are those of the peer that is furthest behind.

**Cost.** A healthy link can be closed once while another peer's queue is dropped. Its calls are sent again.

**Tests.** `LinksTest.linksThatAreEachWithinTheirBoundShareOneTotal`.
