# A twice-started newcomer left a growing cluster in need of a salvage

**Found by** the simulator, in seed 301010192.

**How it showed.** Two nodes had joined a cluster of one, and the first one's folder was started twice before it had any replicas. The founder made the copy its second voter.
The other newcomer became a learner and refused that copy. Two voters beside a learner cannot refill one of them, so three groups never had a primary again. No answer was wrong.

**Cause.** The other newcomer had met the original, and had recorded it, because [a node that the map gives no replica](wrong-folder-condemns-current-one.md) is recorded without having served.

**Fix.** That rule applies only once the directory has three nodes. Until then every newcomer is about to get replicas, and is recorded when it does. It costs nothing that we know of.

**Test.** `LostSecondVoterTest.oneIsNotRefusedForTheSakeOfAStrayThatOnlyAnotherNewcomerMet`. We did not show it on real processes.
