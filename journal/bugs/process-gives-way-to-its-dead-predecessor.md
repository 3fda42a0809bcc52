# A process gave way to one that had died before it started

**Found by** the simulator, in seed 1021 on 6d980b85: "both processes of node 0 gave way".

**How it showed.** A stray copy of a node was running. The true process was killed, and started again on an old disk. One peer paused for
0.8 s. The new process stopped with "another process is running as node 0", naming its own address, and so did the stray.

**Cause.** A peer says that a node is in use if the accepted process has answered lately, and since the challenge began. But the challenge was
the stray's, and so older than the new process. And a node's clock leaves out its own pauses, so the dead process's last answer still looked recent.

**Fix.** A claimant is told so only if the accepted process has answered a query that was sent after that very claimant was first heard.

**Cost.** A second challenger hears of its rival up to 100 ms later.

**Test.** `RejoinStoriesTest.aProcessDoesNotGiveWayToTheOneThatDiedBeforeItStarted`. Without the fix, it fails with the pause of 950 ms.
