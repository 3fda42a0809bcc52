# Suspected stalls, tried on real processes

Each of these was suspected from reading or from an old measurement. They were tried with three nodes on one loaded machine, unless more are named.
None lost data, gave a wrong answer or ended a node that should have gone on, and nothing was changed for them.

## Election storms on starved nodes

Three cold nodes on one core got 150 `merge-all`s of 100,000 keys from Python clients. [Earlier](slow-entries.md#cold-nodes-with-little-cpu), 74 to 98 such calls went unanswered.

| Election timeout | Elections | Unanswered | Seconds |
|---|---|---|---|
| 500 ms | 0 and 18 | 0 and 0 | 27 and 39 |
| 10 s | 0 and 0 | 0 and 1 | 38 and 46 |

Every sum was right. Without elections the work took no less time, so it is the core that is short, and a timeout that adapts would buy nothing here.
The clients shared one process, so their calls were more spread out than in the earlier runs. In 28 runs of `bench round` on one core there were up to 54 elections, and no call failed.

## Long work on the node thread

Three reads of a whole map of a million keys caused 22 elections. All three were answered, and small calls beside them waited 677 ms at most.
A node that was refilled with a group of 160 MB, which its heap of 512 MiB could not hold twice, kept its client waiting 1.7 s at most.
Both cost what a pause of the node costs. Large reads have [since been moved](bugs/whole-read-causes-elections.md) off the node thread.

## Replicas without room

With 300 MB stored, a heap of 256 MiB on one node and another node down, 19 of 36 new counters waited and the rest got `FULL`. No majority could hold the data,
so nothing else would be right. `status` had named the cause beforehand, and with a larger heap all 3,000 values were there.

Five full nodes lost two, 15 s apart. Repair took the survivors to between 117% and 139% of their limits and stopped there. None died, and all 1,736 values were right.

A log of 0.1.0 that is larger than the heap was not tried. It should now meet [the last defence](bugs/starting-without-a-group.md).

## Hung and slow receivers of a refill

An upload that is stuck no longer counts against the two places, which `StuckReceiversTest` shows. Writers now [wait for an upload that advances](bugs/busy-allreduce-never-saved.md),
and it goes [in slices](bugs/refill-over-slow-link.md).

## A foreign write into the open log segment

Under load, eight bytes were overwritten and the file's time put back. The node halted five times out of five. One write through a memory map went unnoticed
until the next start, which found the damage and refilled the node. All 375,296 acknowledged increments were there.
Such a write is the same as a sector that rots after its sync, which no check at the time of writing can see, and replication is the defence against both.

## Logging before halting or stopping

With the node's output on a full pipe, SIGTERM ended it in 2.8 s, and a fatal error in 2.6 s. [The background log](bugs/stalled-log-strands-clients.md) had already mended that.
