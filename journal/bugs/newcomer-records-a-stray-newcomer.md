# A twice-started newcomer left a growing cluster in need of a salvage

**Found by** the simulator, in seed 301010192.

**How it showed.** Two nodes had joined a cluster of one, and the first one's folder was started twice before it had any replicas. The founder made the copy its second voter.
The other newcomer became a learner and refused that copy. Two voters beside a learner cannot refill one of them, so three groups never had a primary again. No answer was wrong.

**Cause.** The other newcomer had met the original, and had recorded it, because [a node that the map gives no replica](wrong-folder-condemns-current-one.md) is recorded without having served.

**Fix.** Until the directory has three nodes, only those nodes follow that rule. A newcomer learns their watermarks with its first replica. It costs nothing that we know of.

**A first fix was wrong.** In 92a3c213 no node followed the rule until then. Seeds 303003688 and 303004646 showed the result: two newcomers lost their disks unnoticed, and never started over, so a client that had
met them took the cluster to have gone back in time.

**Tests.** `LostSecondVoterTest` has a story for each mistake. We did not show either on real processes.
