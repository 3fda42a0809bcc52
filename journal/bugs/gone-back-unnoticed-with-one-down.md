# A client missed that two nodes had gone back, if one had since died

**Found by** the independent test of the identity fixes.

**How it showed.** Two of three nodes booted from snapshots, the cluster became healthy, and one of the two was killed. Idle clients that had counted
to 9 then got 1, 2 and 3, with no error.

**Cause.** To avoid [false alarms](two-disk-snapshots-after-reboot.md), `DiskProgress` left out every folder that had been silent for 3 s. It found one old folder, which is no alarm.

**Fix.** A silent folder that has served now counts, provided that a running one falls short too. If its epoch is numbered as high as the one that the client saw,
it is no old news, and the client is told that the cluster has gone back. If it is lower, the node cannot tell, so it ends the connection without an answer and the client tries another.

That was not enough for a home that had restarted since the death. So each node also saves the history on which each partner last served, in `ServedHistories`.

**What is left.** A home that shares no group with the dead node, and has not heard it in this run, knows nothing of it. Refusing for that would
shut sound clients out of large clusters, where most nodes never hear each other.

**Cost.** One more small record is written for each run of a partner. Suppose that one node went back unnoticed and harmlessly, and the home missed a restart of another that is now silent. A client that saw both gets no answers from that home until it hears that node.

**Tests.** `DiskSnapshotStoriesTest.soIsOneThatComesBackAfterOneOfTheTwoHasDied`, and `evenIfItsNextHomeHasRestartedSince`.
`LargeClusterGoneBackTest` shows a home that shares no group with the nodes that went back, and is expected to fail.
