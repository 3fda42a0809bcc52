# A low disk refused a large HDEL

**Found by** the independent test of the core's record. 0.3.0 did not have it.

**How it showed.** With 60 MiB free on one node, an `HDEL` of 100,000 fields was refused. Smaller ones were served. The fix showed that a long read, such as an `HMGET`, was held back too.

**Cause.** [Long calls were kept out of a low disk's log](refused-large-writes-fill-disk.md), whatever they did. A delete could not simply be exempted:
it is logged before it frees anything, and one that names absent fields frees nothing.

**Fix.** Each node works out what its disk can spare beside its next snapshots and one segment of the log, or half of the rest if that is more. It divides that among the nodes that
lead its groups, and reports the share in its acknowledgements. A node logs a long delete if it fits in every replica's share, beside the deletes that those reports may not yet show.
Reads are not logged, so a low disk no longer holds them back. How entries apply has not changed.

Twelve clients then sent `HDEL`s of 1.2 to 8 MB of absent fields for 30 s, beside a disk with 60 MiB free. All 166 were served, and the disk kept at least 25 MiB.

**Cost.** An acknowledgement is a few bytes longer. Beside a low disk, a long delete is still refused if it passes a share, or while a replica is silent, since that one would later get all of them at once.
One that does not fit waits for its refusal until its node has taken no other for six seconds, so shorter ones can keep it waiting.

**Tests.** In `SmallDisksStoriesTest`: `soIsOneOfSeveralMegabytes`, `aBurstOfLongDeletesIsServedAndFillsNoDisk`, `aDeleteThatOneFollowersDiskCannotLogIsRefused` and `aLongReadIsServed`.
