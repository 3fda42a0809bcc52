# A refill filled the disk, and the node halted at every start

**Found by** the independent test of replication and disks.

**How it showed.** A node with 330 MiB free returned to 400 MB of data, and exited three times with "No space left on device".

**Cause.** Snapshots and missed entries were checked only against the heap.

**Fix.** Both are checked against the disk too, counting other downloads and the room for later saves. The limit is three quarters of
the reserve, and not all of it, so that a blank disk can be refilled from equal peers that were filled until they refused. A snapshot
that adds next to nothing needs only room for its own file, so a low disk can still catch up after deletes. A sender waits for its
announcement to be taken before it sends any data. `status` names the replicas that stay behind.

**Cost.** A refill begins one round trip later. Room is judged by the state's size on the heap, which can be several times its size on
disk.

**Test.** `FollowerRoomTest.itStaysBehindUntilDataIsDeleted`.

**Case.** `core/refill-fills-disk`.
