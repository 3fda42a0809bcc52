# Checking pulled calls, endorsed reads, running ahead and the JVM's cache

**Problem.** Release 0.5.0 leaves large calls and results where they are until they are pulled, lets a follower confirm a read, lets
Python's `run` go ahead of its writes, judges links by one pulse, and starts nodes from the JVM's ahead-of-time cache. These were checked
on real processes, apart from the work that built them.

## The records

Each node had a network namespace behind one router. Clients of every node made puts, swaps, queue items, lone merges, allgathers and
Redis values of up to 30 MB, many of them just beside the bounds of 64 KiB and 1 MiB. Heaps were 256 MiB to 2 GiB, often unequal.

| Record | Faults | Result |
|---|---|---|
| About 590,000 calls on 3 to 8 nodes, with and without TLS. Most were small calls to counters, beside the large ones. | Kills, pauses, resets, loss, cuts, slow and hung disks, full nodes, wipes, added nodes | None was lost, doubled, torn or stale. |
| 387,000 reads and adds | Primaries that wake cut off, one-way cuts, old disks, drains | None was stale. With confirmation taken out of the primary, the checker found nine stale reads in three such wakings. |
| 375 sets of tasks of 16 bytes to 64 MiB, from both clients | Killed and frozen workers and nodes, quotas, a drain, a restore | All totals were right. |

With three nodes, the longest wait for a round was 8 s under a wrong MTU, 11 s with stalled connections, and 5 s with a hung disk. With
300 ms for every sync under that load it was up to the whole 8 s of the fault, much as in 0.4.0. Packets could not be delayed or
repeated, as the kernel had no `netem`. Groups of five replicas were only read in the code.

## What was found

| Find | Cause | Fix |
|---|---|---|
| A body that read through a pool's own client, a process pool or a fork saw totals of 0, 0, 1, 2, where 0.4.0 gave 0, 1, 2, 3. | Only the worker's client and thread waited for its writes. | See below. |
| Another thread of the worker's client waited 2.2 s under a limit of 50 ms. | It waited behind a finish that had no room. | The same. |
| An oversized task got `ABORTED` whenever its first refusal was lost. | Its second `hold` met the abort that the first had made. | The node knows that abort by its reason. |
| Ctrl-C while `./muster` was tuning still ran the command. | The JVM handles the signal, so the shell saw a mere failure. | A trap. |
| A hole in the cache crashed a node at its start. | The JVM checks no sum by default. | `VerifySharedSpaces`, whose cost was lost in the noise of a start. |
| `-Xshare` in `JAVA_TOOL_OPTIONS` kept a node from starting. | Only `MUSTER_JAVA_OPTS` was searched for rival flags. | The JVM's own variables are too. |
| One of two runs of `tune` failed, and Ctrl-C left a JVM behind. | They shared a file, and nobody ended the JVM that makes it. | Each makes its own, and ends that JVM. |

**Who must wait for a worker's writes?** Making every thread wait would hold up strangers, and making only the worker's wait misses its
helpers. Python cannot tell the two apart. So a worker runs ahead only while it has neither: any thread or fork that then appears comes
from its body, and waits. A forest's workers still qualify. A program that a later body is the first to start can still miss the last
task's writes. An audit hook would catch it, but could never be removed from the user's process.

## Left open

**A full node of 256 MiB runs out of memory** when Redis and other clients together read and write values of 15.9 MiB. The first guess was
the removed guard on the heap, but 0.4.0 dies too, and both outlived values of 9.5, 12 and 14 MiB, once each on one node and on three. So did
heaps of 384 and 512 MiB. A dump showed eight whole copies, in the Redis port, the inlet and the results. Building a map's `all` in pieces removes
a buffer of 30 MiB, but nodes still died in four runs of five, so that was not kept.

`tune`'s temporary nodes inherit settings such as `MUSTER_NODE_CREDENTIALS`. It then fails and leaves nothing behind, but does not say why.
