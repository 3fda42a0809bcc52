# Two small followers refused one entry for ever

**Found by** the simulator, in seed 78000450 on 79bb13d6 and seed 79001361 on fad43896. No release had it.

**How it showed.** In a cluster with unequal heaps, a group with a primary and two live followers committed nothing more.

**Cause.** A follower [refuses an entry that it may not bear](paused-small-node-never-restarts.md), but takes it after two seconds if the group cannot do without. Any later entry that needed
no room started those seconds again, although it was rejected for the gap before it. The primary proposed a split at every look.

**Fix.** Only entries that the follower's log can take end a refusal. Both seeds pass on their commits with this change alone.

**Cost.** None.

**Test.** `FollowerRoomTest.soItDoesWhileThePrimaryKeepsProposingASplit`.
