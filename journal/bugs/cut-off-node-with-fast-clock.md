# A cut-off node with a fast clock made new workers' calls `EXPIRED`

**Found by** the independent test of a newcomer's work.

**Cause.** A node takes a step of its wall clock for time that it was frozen, and its peers normally adopt that time. Cut off, it gave out stamps two
days ahead of theirs, which groups refuse.

**Fix.** After a step of over an hour, a node that leads no group counts as not knowing the time until it hears a peer, as after a start. It gives
no stamps meanwhile, and sends its clients on.

**Cost.** Such a node serves no clients until it hears a peer.

**Test.** `UnfitNodeStoriesTest.aCutOffNodeWhoseClockJumpsGivesOutNoStampsThatTheOthersRefuse`.

**Case.** `user/cut-off-node-with-fast-clock`.
