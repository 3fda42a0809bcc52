# `status` did not name a group of which no copy was left

**Found by** the simulator, in seed 900034165 at da6a2399.

**How it showed.** A group split while its third voter was paused, and both other disks were then harmed. `status` advised a salvage, which had no copy of the child, and had never mentioned it.

**Cause.** The directory was stuck too, so the map had not heard of the split. Neither the map nor any replica could name the child's voters, and a group without voters was passed over.

**Fix.** Every replica's end is the beginning of a group, and one that the map lacks has its parent's nodes. `status` now says that no running node has a copy, and to bring one back or restore a backup.
With that change alone the seed passes at da6a2399, with the same trace.

The child's data went with two disks of three, which no design survives. The third voter's copy from before the split was replaced by a refill of the parent.

**Tests.** `ClusterHealthTest.soIsOneOfWhichNoReplicaIsLeft`.
