# The audit could erase the only right replica, and `status` stayed healthy

**Found by** the independent tests of replicas that differ and of the Redis port.

**How it showed.** After a restore and two restarts, two replicas were broken alike and outvoted the third, which was erased. Two other
groups had three different states for good. `status` exited with 0 throughout.

**Cause.** The audit took a majority for the truth and deleted the rest. It counted learners' digests against a majority of voters, so with
an even split every replica could erase itself. It had no rule for a group without a majority, and told only a metric. The bytes that calls
have been charged decide which are put off, but lay outside the digest.

**Fix.** Only the voters at the audit's entry count. An outvoted replica answers nothing more, hands over, and writes its state from memory
to an `outvoted-*` file before it is replaced. If all voters have spoken and there is no majority, the primary's state stands and one voter
yields at each audit, so that the group keeps its quorum. `status` is unhealthy from a mismatch until all voters agree, and warns of each
kept file. `salvage` gives no all-clear for such a group, and takes it from the file if asked. The digest covers the charged bytes.

**What else was considered.** Keeping the replica's own snapshot and log would not do: in the bugs that were found, those replayed to the
wrong state, and only the memory was right. Letting the primary always win would spread one node's bad memory to its peers.

**On real nodes,** with the pipeline's bug put back, nine outvoted replicas were kept and replaced. One group then stayed marked as
differing, because its refilled primary knew nothing of that and an idle group is not audited. So a follower that has seen a difference
keeps asking for an audit.

**Cost.** A repair takes the time and the disk of one more snapshot. Without that room, or with three copies of the group kept already, the
replica stays and the cluster stays unhealthy. Two voters cannot settle a difference.

**Tests.** `DifferingReplicasTest`, `AuditTallyTest` and `DigestTest.itCoversWhatCallsHaveBeenCharged`.
