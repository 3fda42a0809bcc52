# A restart cleared any stall of a seed that was short of memory

**Found by** the review of the fault tests' history.

**How it showed.** In one seed of seven, 15 s without progress had every node restarted with a larger heap, whatever the cause. A hang that a restart
clears could not fail those seeds.

**Put back.** The nodes' limit is raised while they run. That happens only if a client was told of a refusal for want of room during those 15 s, or if some node is full or
would hold more than its limit once it had caught up. Any other stall fails the seed.

**What it showed.** [A replica's stale pieces kept out the snapshot that would free them](stale-pieces-keep-snapshot-out.md). And in seed 210000393, a named call of
196 KB took longer to log than its crowded relay waits, so its client kept sending it, and never heard `NO_ROOM`. That has [its own entry](named-call-never-hears-no-room.md).
Until that was fixed, any entry of a full group also counted as a shortage, which hid the hang. It no longer does.
