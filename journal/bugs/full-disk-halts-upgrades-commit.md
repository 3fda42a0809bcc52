# A full disk halted a node at an upgrade's commit

**Found by** the tester of the operator's tools, in `w-ops-full-disk-halts-commit`.

**How it showed.** Another program filled a node's disk while it was on trial. It exited with 70 as it wrote the verdict, and left an empty verdict file, which the manual takes for a commit. No data was lost.

**Cause.** The verdict is written on the node's thread, which took every `IOException` for a failed disk. Only the writers' threads wait for room.

**Fix.** Without room for the verdict, the file is deleted and the node stays on trial, saying why. Peers that have committed repeat the verdict in every packet. If the node was the one to decide,
nobody has heard of its verdict, and the next member in rank decides. A disk that refuses the renames after that still stops the node, whose next start finishes them.

**Test.** `TrialStoriesTest.aCommitWaitsForRoomOnAFullDisk` fails without it, for the deciding node and for another. The case passes for both.
