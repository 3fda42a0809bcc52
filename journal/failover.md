# Failover and planned stops

Figures are the worst caller's wait under `mix` at 150,000/s, from `bench/disrupt` on 32-core virtual machines. Unless
stated they are single runs, and equal runs can differ by a factor of two. Many used fewer than 3 million objects, to be
quick. No call failed or was doubled in any. "Every branch" means the compiler flags in [collector](collector.md#the-compiler).

## Where the time goes when a primary is killed

We logged every slow call, every client's reconnection, the collector and the compiler's traps against one clock.

| Milliseconds | What happens |
|---|---|
| 0-40 | Nothing yet: Linux frees the dead process's memory before it closes its sockets. |
| 40-80 | 2,000 clients' sockets close, and the peers' links last. With no clients, the links closed at 44 ms. |
| 80-105 | The election: 10 to 45 ms, in cold code on full cores. |
| 60-140 | The clients are welcomed elsewhere. |
| 105 on | Two nodes drain the backlog. Each throws away its compiled call path, at some 90 traps, and the compilers take half of its four cores. |

So the election is about a tenth of the wait. The drain is most of it: at this load, a stall costs about twice its length.

| Tried | Worst wait |
|---|---|
| Default, 300,000 objects | 303, 335, 578 ms |
| `PerMethodTrapLimit=1`, so that one trap spares a method further ones | 407 ms |
| Compiler threads at nice 10 | 470 ms |
| One C2 thread | 245 ms |
| Every branch | 235, 273, 313 ms |
| A million objects, in turns: default against every branch | 450, 650, 804 against 244, 608, 489 ms |
| Later, with a core for each thread, shorter pauses and a better generator; 600,000 objects, every branch, six runs | 129-185 ms |
| The same with one C2 thread | 107-171 ms |
| The same build with every branch, and 3 million objects | 330 ms |
| 3 million objects, without every branch | 260, 362, 479 ms; 199 ms with 6,000 parties waiting |

Without every branch the aim of 250 ms was missed in three runs of four, so it is now the default, at a cost of 11% of `hot` on
shared connections. `docs/performance.md` has the result. To save that cost, the next idea is
still to show the compiler a failover while the node starts: real sockets that are reset, retries and an election.

## How much silence means death

Three nodes and 1,000 workers of `round` shared two cores of a busy machine, for 20 s. In the last three rows two processes
also spun on those cores.

| Limit | Needless elections in each run |
|---|---|
| 500 ms, with heartbeats every 100 | 0, 0, 0 |
| 150 ms, with heartbeats every 30 (commit 1fe72a9) | 28, 16, 28 |
| 500 ms | 0, 0, 0, 0, 0 |
| 300 ms, unless the primary was silent for 150 in the last 5 s (commit 1901194) | 0, 0, 0, 2, 8 |
| The same, and unless it was silent for 240 in the last minute (kept) | None in ten runs |

With a million objects, 6,000 parties waiting and every branch, the shorter limit took a silent primary's wait from 938 to
693 ms. A resting node's heartbeats are 200 ms apart, so it keeps the whole 500.
Without every branch and with 3 million objects the wait is 661 ms, and 654 ms with 6,000 waiting; the aim is 1 s.

## Partitions

Three faults passed 1 s on separate machines. The first two were chains of timeouts, which the simulator shows exactly
(`FailoverWaitsTest`).

| Fault | Before | After | Change |
|---|---|---|---|
| A primary that cannot hear | 1,519 ms | 511 ms | It resigns after one timeout, not two. |
| A node that only its clients can reach | 1,524 ms | 511 ms | It sends them on once no replica has answered for 400 ms, rather than beginning to count when it resigns. |
| A silent node | 550 ms | 511 ms | Clients leave after 450 ms. |
| Each further silent node that a client draws | 400 ms, then 800 | 100 ms | It tries the next beside it. This row is from the client's own test. Not in a cluster of three, where that would only double a storm of handshakes. |

The wait of 1.2 s after a healing is put down to TCP's back-off, which the simulator lacks. Links now give up on data that
is unacknowledged for 1.5 s, and a node gets its groups back only after 2 s.
On 48 machines no healing of a partition has since cost more than 0.5 s. They found one more cause of long waits: see [scale](scale.md#a-herd-of-clients-fixed).

## Slow disks

On separate machines, a primary's disk was capped so that a sync took 400 to 500 ms. That cost callers nothing, since two
backups make a majority, so it did not matter that the node handed over only after 2.8 s. But between stalls it counted as fit, and
was handed its groups back. Its election waited for that disk, and callers waited 1.3 s.

A sync of over a quarter of the election timeout now marks the disk as slow. The mark stays for a second plus as long as the
slowness lasted, and 10 s at most. A primary hands over to such a node only if it must, or if its own disk is slow too.
Calling the node unfit would have been simpler, but a group with two unfit backups counts as having no primary, and cannot finish a move.

Making every disk slow in the simulator showed an older fault. A candidate gave up on a vote that was still waiting for the
voter's disk, and began another term, for which the voter had to sync again. Now a late vote still counts, and a voter
refuses pre-votes until its vote is durable. And a stalled primary waits four timeouts before it settles for a slow
successor, as disks that all stalled now and then passed the group round.

Worst waits in simulated time. The last four rows are ranges over eight runs, and "before" already has the mark. A call that
needs a slow disk takes up to two of its syncs in any case.

| Time between syncs | Before | After |
|---|---|---|
| 440 ms on the preferred primary (`SlowDiskWaitsTest`) | 673 ms | 8 ms |
| 400 ms on one backup, and the primary is killed | 0.8-1.5 s | 0.8-0.9 s |
| The same with 900 ms | 1.8-4.8 s | 1.8-3.8 s |
| 400 ms on every disk, and the primary is killed | 2.5-4.9 s | 1.6-2.0 s |
| The same with 900 ms | 12-75 s | 3.4-4.3 s |

A disk that turns slow just as it is handed a group is not known in time. That cost up to 700 ms.

## Rolling restarts

A stopping node used to refuse calls at once, so its 2,000 clients all waited for new connections together. Now it serves
them while it moves them over two seconds, and they go back by themselves. The client remembers its node, so nodes need not
compare loads; but a node that is newly added gets only new clients.

| Version | Worst wait |
|---|---|
| Gradual moves, and going back after 5 to 10 s; every branch | 1,242 ms |
| A node that starts far behind sheds clients and declines primaries until it has kept up for 2 s | 334 ms; but **29 s** in a later run, under a profiler |
| Clients try to go back every 2 to 4 s, and `safe-to-stop` waits for the primaries to be back; a million objects | 485 ms |
| Catch-up yields to a busy link, and a restarted node takes no clients until it knows whether it is behind; every branch | 179 ms |
| 3 million objects, without every branch | 192 ms |

The 29 s was a collapse. The first node took 11 s to return, so its clients had just missed it and were waiting 10 to 20 s
more when the second stopped. One node was left with nearly all 6,000, and its relays then spent a third of their time
scanning the backlog for slow calls. A backlog is now scanned more rarely.

We had guessed that hand-overs were the cost. They take 10 to 25 ms for all of a node's groups, so they were not spread out.

## Joining and leaving

A million objects and every branch.

| Version | Join | Drain |
|---|---|---|
| At first; by mistake the new node shared the first one's cores | 667 ms | 86 ms |
| Cores of its own, and no primaries until it has been filled | Under 60 ms | 200 ms |
| Uploads keep to a fifth of a busy sender's thread (commit a33f782, removed: moves only took longer) | 169 ms | 210 ms |
| That, and a young space that may shrink to 32 MB | 111 ms | 128 ms |

With 3 million objects and without every branch, the worst wait over both was 222 ms.

## What is left

The aim of 100 ms is missed. Nearly every remaining peak follows a pause of the collector, of 30 to 70 ms, on a node whose
heap is growing: by the log that it keeps for a stopped peer, or by a snapshot that it receives. Such a pause took 1.5 ms for
each megabyte that survived. With one node down, either survivor's pause stops every call. The next ideas are to keep that log
off the heap, and to touch the heap's next pages from a background thread. The first hand-over in a process's life also
sets off the same traps as a kill.

## Leaving a silent node

A silent primary's groups had new primaries after about 320 ms, but its clients stayed for 450, so they set the worst wait. They now follow
the backups' rule: 340 ms for a node that has answered each ping within 50 ms for 5 s, and otherwise 450. A wrong guess costs a handshake.
A ping that waits behind an upload counts as late, which a test of slow uploads showed us.

Nothing was changed for a killed primary or a rolling restart. In the simulator no call waits over 25 ms in a rolling restart, a join,
a drain or a split (`PlannedWaitsTest`), so what real nodes add is pauses and cold code, and no timer of ours. [Ways between nodes](ways.md) has broken and stalled links.

## Slower than 442e9e6, and why

A kill cost 294 ms against that release's 207, and silence 802 against 637. A scratch build counted, in every 10 ms, each process's accepts, calls,
replies, syncs and pauses, and each thread's processor time, beside the compiler's log. All runs are of `mix --rate 150000 --parked 6000` on a quiet machine.

| What it showed | Change |
|---|---|
| Kills took either about 160 ms or about 365. In the slow ones nothing was answered for 60 ms after the election. The backlog was large enough for the bulk lane, whose link was only then dialed, and waited behind 1,000 clients to be accepted. | A busy link keeps the bulk link open. |
| C2 took two of each survivor's four cores for 300 ms. The limits on traps cover neither type speculation nor handlers that no exception has reached, so the first broken socket and the first vote threw away the main methods. | Two more flags. C2 then took about half a core. |
| The classes filled 21 MB, where the JVM first collects them, so the lambdas that a failover links could begin a whole cycle. | `MetaspaceSize`. It was not the only cause: a pause of 11 to 13 ms still fell into both traced runs after it. |
| Batches of replies took turns, so the oldest and largest ended last. | Only those with a shared result take turns. |
| The links closed 20 to 60 ms after the first clients' sockets, so the election ran amid the clients' handshakes. | A busy link has a second, high descriptor. In a test with 2,000 sockets, it closed after 3 ms instead of 36 to 42. |
| The first forwarded probe and the first attached entry each threw away a hot method. | Those branches are methods of their own, which C2 does not inline before they have run. |

| Build, in the order tried | Kill, ms | Silence, ms |
|---|---|---|
| 442e9e6 | 307, 181 | 647 |
| Before | 248, 308 | 722 |
| The two flags | 158 | 676 |
| Those, with C2's threads under `SCHED_IDLE` | 369 | |
| Those, with less inlining and one C2 thread | 364 | |
| Those, with less inlining, `SCHED_IDLE`, and every branch compiled in the generator | 169 | 674 |
| The flags, the bulk link and replies in order | 183, 151, 219 | 575, 557, 545 |
| That, with every branch compiled in the generator | 189 | 605 |
| That, with relays at nice 5 and C2 at 10, so that the node thread and the log go first | 250, 315 | 570, 614 |
| All the changes in the table above | 177, with the election at 20 to 40 ms instead of 40 to 140 | 602 |

The rows with 369 and 364 are the ones that showed the bulk link, and say nothing about their flags. Loading all of a node's classes at its start
was tried, in four runs of the seventh row, and removed: C2 leaves out a branch whose own reference to a class is unresolved, even if the class is loaded.

Both aims are still missed. Two nodes need about 3 of their 4 cores for the steady load, and C2 takes up to one more for the paths of accepting and retrying,
which have never been hot. So little is left for the backlog: after a silence its 40,000 calls take 200 ms to drain. The generator is full too, with seven
of its 16 cores compiling. The next ideas are to run those two paths at the start, and for a client to shake hands with another node as soon as a ping is
late, while the survivors still have time.

A traced rolling restart had peaks of 101 to 125 ms, at the first hand-over and when a fresh node took its groups back. A drain had one of 143 ms, amid
pauses of 20 to 30 ms on the nodes that sent snapshots. Cold code and pauses remain the things to remove.

## Tasks

A kill in `bench tasks` with merges of 32 KiB gave rounds of 1,320, 1,311 and 1,052 ms, among others of about 270, on a busy machine. Batches that share a piece
waited a whole second for the dead node's. They now wait as long as their tasks have taken, from 250 ms to that second, and others apply a dead node's
committed batch after 200 ms instead of 500. The kills were not repeated after this change.
A round of 3.7 s had been reported, which none of eight kills before it showed.

## Stalls and cuts, on real sockets

Three nodes in network namespaces, behind a router that dropped packets by `ip rule`, under `mix` at 10,000/s on a busy machine:

| Dropped | Worst wait |
|---|---|
| One connection: the idle bulk link; heartbeats; calls | 37; 108; 364 ms |
| Everything between two nodes, for 7 s; for 20 s | 272; 289 ms, and no client was moved in the second |

Late in the first of those cuts, one second had a wait of 1.1 s. That run had no trace, and the longer one did not repeat it.

## Slower than 0.4.0, and why

A kill cost 400 ms against that release's 215, and silence 652 against 565. A scratch build counted answers, worst waits and each step of a handshake in every 20 ms.
All runs are of `mix --parked 6000`, with 100,000 to 300,000 objects.

| What it showed | Change |
|---|---|
| Both builds had elected by 75 ms, but the backlog drained by 326 ms instead of 200 and 213. Every client held each moved group's results and asked about its [era](eras.md), and its relay then read the group. Both trips went through the backlog. | An era says where the one before it ended. |
| In both builds, elections began about 30 ms after the first link had closed. Only the link of calls had the high descriptor, and it is the control link's end that counts. | Both have one. Elections end at 24 to 48 ms, against 54 to 107. |
| After a silence, the last calls ended about 80 ms after the others, at 580 ms. That fits the 150 ms which a client adds if its own thread was late, or if its node has lately spoken to another. | Neither is added for a node that has failed the whole process. No such tail showed in four runs. |

| Kill, at 150,000/s | Worst wait, ms | Elected at, ms |
|---|---|---|
| 0.4.0 | 313, 395, 156 | 80, 105, 54 |
| The first two changes | 360, 311, 176 | 47, 38, 24 |
| With the JVM's cache | 231, 256 | 35, 30 |
| **With a kill in the cache's training** | 246, 230, 210 | 26, 28, 25 |
| That, with the usual inlining | 233 | 27 |
| That, with every branch compiled in the generator | 269, 229 | 48, 31 |

That machine ran nothing else, but its host withheld 30 to 140 core-seconds a minute, except in the third figure of the rows that have three. So the kill in the training shows
only in the election, and the inlining flags, which we had suspected, not at all.

| Silence | 0.4.0 | Before the third change | After it |
|---|---|---|---|
| 150,000/s, on that machine | 662 | 773, 703 | not run |
| 50,000/s, on 16 cores of a busy one | 526, 511, 491, 467 | 584, 578, without the cache | 504, 472, 549 |

Both are now about where 0.4.0 was, and the aim for a kill is still missed. No timer is left in it. On nodes of three cores at 80,000/s, 2,000 clients dialled from 40 to 140 ms, and were
welcomed from 60 to 220, in cold code at both ends, while C2 took up to two thirds of a core on each node. Adding 8,000 connections to the training gave 191 and 422 ms against 221 and 428, and was not kept.
The next idea is for a client that only waits to let those with calls under way reconnect first.

With the change to eras in place, fc1100b2 and 0.4.0 ran in turns on 12 cores of a busy machine. Worst waits in ms:

| Size | Kill, 0.4.0 | Kill | Silence, 0.4.0 | Silence |
|---|---|---|---|---|
| Nodes of 2 cores, 3,000 workers, 60,000/s | 397, 407 | 313, 282 | 835 | 826 |
| Nodes of 3 cores, 1,500 workers, 40,000/s | 235, 332 | 251, 143 | 598, 581 | 541, 541 |

Two runs of the first size under `perf` were overloaded before the fault, and showed nothing.
