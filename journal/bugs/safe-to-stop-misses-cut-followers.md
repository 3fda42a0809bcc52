# `safe-to-stop` missed a broken link between two followers

**Found by** the independent test of the operator's tools.

**How it showed.** In a cluster of five it said that a primary was safe to stop. The two followers could not reach each other, and the group stopped.

**Cause.** It saw only the primary's view of each follower. Followers seldom speak to each other, so nobody knew.

**Fix.** A node asks each node that shares a group with it for its claim every 2 s, and lists in its status those that have not answered for
5 s. That takes a round trip, so it also finds a link that is broken one way. The command refuses if two voters that would be left are such
a pair. A link that broke in the last 5 s can be missed, like one that breaks just after the command.

**Cost.** Two small messages every 2 s for each partner.

**Test.** `ReplicationStoriesTest.aPrimaryIsNotSafeToStopWhileItsFollowersCannotReachEachOther`.

**Case.** `operator/safe-to-stop-misses-cut-followers`.
