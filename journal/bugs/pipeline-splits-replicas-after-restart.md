# A Redis pipeline made replicas differ after a restart

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** After one clean restart and 20 pipelines of `HINCRBY` and `HGET`, 10 of 24 maps lost every confirmed increment when a
node was killed.

**Cause.** Whether a wave may hold a key went by the object's estimated heap. A merged count takes 16 bytes, and the same count from a
snapshot 24. So the restarted primary refused a lock that its followers took, and they skipped every later call to that slot.

**Fix.** `LiveObject.dataBytes` is the same on every replica, and a hold goes by that. Entries of earlier releases keep the old expression,
which no gate can make deterministic, and a replay [corrects it from the log](upgrade-loses-pipelined-writes.md).

**Tests.** `ReloadedReplicaTest` gives every method of every type, every Redis command, waves, staged writes and deployed calls to two
replicas. One is reloaded from a snapshot after every entry, under another size of region. On the old code it found this bug and no other.

**Case.** `doors/pipeline-splits-replicas-after-restart`.
