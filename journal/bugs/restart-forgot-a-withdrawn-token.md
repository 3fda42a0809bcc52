# A node that was down when a token was removed took it back

**Found by** the independent test of the operator's tools, as `ops-restart-forgets-withdrawn-token`.

**How it showed.** A token was replaced while one node was down. Minutes later the old file was copied back, and that node accepted the token again.

**Cause.** A node noted only the removals that it saw while it ran.

**Fix.** It also keeps the digests of the tokens in use, and withdraws at its start those that have gone. It writes them only once it has locked its folder.

**Cost.** A node that runs for a minute with another cluster's credentials refuses its own afterwards, and says which file to delete. A node that never had the token cannot know of it.

**Test.** `ReloadTest.aTokenThatWasRemovedWhileTheNodeWasDownStaysWithdrawn`.
