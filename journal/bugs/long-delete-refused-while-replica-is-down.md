# A low disk refused a long delete while a replica was down

**Found by** a review of the fault tests that had become weaker.

**How it showed.** With the disks nearly full and one replica down, an `HDEL` whose fields took over 1 MiB got `FULL`, though a node that is short of disk promises to serve deletes.

**Cause.** A delete is logged before it frees anything. The primary needed every member's offer of spare disk, because a follower took whatever had been logged for a low disk without looking at its own.

**Fix.** A follower now checks committed entries of that kind against its spare disk, and asks for a snapshot if they do not fit. So the primary leaves a silent minority out. A replica that answers, but whose disk is stalled or cannot log the delete, still has it refused.

Leaving the silent replica out without the follower's check was tried first. In two stories of three, that replica never caught up.

**Cost.** A returning replica with a low disk may need a snapshot where the log would have done.

**Tests.** `SmallDisksStoriesTest.soIsOneWhileAReplicaIsDown`, which replaces a test that required the refusal, and `aReplicaCatchesUpThoughItsDiskCannotLogTheDeletesThatItMissed`. Only the simulator has run this fix.
