# Overload: waits, bulk and small calls

Timings are from one 32-core virtual machine whose load average was 25 to 80 throughout. They show differences of ten
times, and nothing finer.

## The problem

A relay had one budget for every unanswered call, and a call kept its place and all its chain's bytes until its last reply.

- Merge, barrier and read as a chain never opened the barrier once the fleet's vectors passed the budget: the parked chains
  held the room that the last arrivals needed.
- 200,000 parties on one connection stopped at 131,072, the size of the relay's table. Behind that was a second deadlock, in
  the Java client, whose 64 MiB queue filled at about 230,000 waits.
- A call that found no room was read whole, turned back and sent again. 6,000 merges of 1.6 MB stalled other callers for
  10 s, caused 20 elections and failed 2,251 calls.

The simulator already drew tiny budgets, but its calls were small enough for a reserve of 16 MiB, so it saw none of this.
With `Crowds`, which puts large calls and results on both sides of a barrier, 17 of the first 300 seeds hung on version
0.1.0, and none after the change.

## Waiting calls

| Option | Outcome |
|---|---|
| Free a chain's finished calls | Kept, but it mends only chains whose large calls come first. |
| Refuse a wait when its budget is full | Dropped on paper. The relay cannot know beforehand that a call will wait, and may refuse the very last party. |
| Tell the client to ask again whenever there is no room | Correct, since the wait is in the replicated state. But 700,000 calls would each be sent twice a second. It remains as the last resort. |
| **A share for waiting calls, and then only their request ids** | Kept. An id takes 16 bytes where a call takes over 300. The relay recalls one for each answer on that connection, and some more on a timer, so the pace rises when a barrier opens. Clients needed no change. |

How does a relay learn that a call waits? A reply for every parked call would add 6,000 replies to each round. Guessing by the
method's name misses deployed types, and groups that are down or being restored. So a bit in the tag asks for that reply only
when the relay is crowded or a chain's rest is large, and any call counts as waiting after 2 s.

1,000,000 parties through one Java client open their barrier in 5.5 s on heaps of 1 GB, and through one Python client in 57 s.
On 512 MiB the groups are full at about 847,000, and the others are refused. 2,000 chains with 512 KB before or after a
barrier pass on heaps of 256 MiB.

## Bulk

The first design let a call without room wait in its socket. That is still what happens to a client that does not ask. But the
small calls on that connection wait behind it, for as long as the line takes. So clients ask for room before a frame of
192 KiB, at the price of a round trip, and the call waits in the client. Bulk has one share for the node, since a share for
each relay must hold a call of 16 MiB, and there is a relay for each core.

With that alone, 6,000 workers at 256 KiB had no failed call and no election, yet the small calls' p99 was 12 to 16 s. We blamed
the nodes. A probe in a process of its own saw 60 to 150 ms. The rest was the generator: it holds 3 GB of encoded calls, and
its collector paused for up to 10 s. It now uses ZGC with `--beside`, and encodes off its I/O threads. In the same step, relays
began to pace large replies, where a turn had written 64 of any size, and the share was narrowed. Together these gave a p99 of 162 ms with 3,000
workers. We did not measure them apart.

How much bulk should be in flight? 1,000 workers at 1.6 MB, with 5,000 small calls a second, two runs each:

| A node's bulk share | Round, s | Small calls' p50, ms | Their p99, ms |
|---|---|---|---|
| 8 MiB | 24.8, 15.2 | 31, 25 | 364, 470 |
| 16 MiB | 10.9, 13.1 | 14, 42 | 135, 180 |
| 64 MiB | 7.8, 6.0 | 50, 31 | 289, 150 |

The round clearly gains from a wide share. The small calls' figures are mostly the machine's noise, and the runs at 8 MiB had the
most of it. By arithmetic, three nodes' 64 MiB is a third of a second of the log, which a small call must wait through. So the
share is 16 MiB while small calls are being answered, and 64 MiB otherwise. This deserves measuring again on a quiet machine.

The full case, 6,000 workers at 1.6 MB with 20,000 small calls a second, was run once, at a load average of 70 to 108. In nearly
nine minutes there was no election and none of the workers' calls failed, but it was stopped before its report. The first round took
about 65 s and the second about 300, which we did not explain. Meanwhile backups fell behind the kept log and were refilled 32 times.

## Deadlines

A line of 19 GB takes longer than the default deadline. A `PONG` now says whether the client is in a line and the node's calls
are being answered, and the default deadline starts again at each. One that the user set still holds.

## One scheme of credits

Eight mechanisms each counted bytes in a way of their own: two counters in each relay, a bulk share, a waiting share, windows for totals and for large
replies, and allowances for the native and the Redis port. They had four lines and three ways to expire. Now each is a pool of `Credits`, with one
kind of line, and grants, totals and large replies are `Loans`. The change added 841 lines and removed 732, counting two files that it split, so
there are fewer ideas but no fewer lines. Handing waits back stays, since it decides what to do with a call that is already inside.

A pending call had 34 fields. It is now a `ClientCall`, a `ClientChain` or a `PendingTotal`. A chain extends a call, and the table keeps spare
objects of both kinds, so no call pays for a pointer or an allocation. `Session` stays whole for that reason: its replies in an object of their own would
be one more cache miss for each of 6,000 connections.

These changes alone were timed alternately with the commit before them. `hot` did 379, 413 and 418 thousand calls a second, against 364, 383 and 396.
A round of 4 KiB on the same nodes, with only 4 s of warm-up, took 117, 109 and 80 ms, against 90, 94 and 71. After 20 s, with 1,500 workers on a shared
machine, six runs each had medians of 55 ms (50-79) and 53 (51-58), and the same CPU time. Our untested guess for the first is that the call path is compiled again when
the first chain's class is loaded.

A pool must count only what its line waits for. The Redis port admitted commands by a count that included unread replies, so one slow
reader stopped every `SET` of 20 KB on its node. Commands now have a pool of their own. On both ports, the last eighth of the room for replies
is closed to slow readers.

## Small calls beside large rounds

This is `bench round --values double --beside 20000`, on a quiet machine with the usual cores. The target is a p99 of 25 ms.

Timers in the nodes, not kept, gave these p99s in ms at 256 KiB, from one run each. The first row's generator also had a heap that was still growing,
which explains its gap to the nodes' own figures. It now starts with 4 GB, touched.

| | At the client | Writes, in a node | Reads | A task's wait for a relay | The log's largest frames |
|---|---|---|---|---|---|
| Before | 506 | 157 | 105 | 24-32 | 8-13 MB |
| A window of 1 MiB for each node's large entries | 96 | 62 | 54 | 30 | 2-3 MB |
| That, and 2 MiB of bulk let into a node, not 16 | 109 | 46 | 36 | 14 | 2 MB |

There were two causes. Every primary logged a quarter of its totals at once, in the log that all groups share. And a relay added up all the frames that
had arrived before it looked at anything else. The third row took the p50 from 19 ms to 6, but four slow senders would fill such a share. So
the share stays, and a relay works on one bulk call in each turn (`BulkArrivals`). The window (`LogWindow`) holds only while small calls are being answered at that node.
Long calls then go one piece at a time, not four, and what that costs them was not measured.

Both together, alternately with the commit before, and with the same generator:

| 256 KiB | Before | After |
|---|---|---|
| Small calls' p50, ms | 24, 16, 15 | 7.5, 7.1, 5.3 |
| Their p99 | 146, 118, 105 | 48, 44, 37 |
| Their worst | 234, 199, 158 | 92, 102, 93 |
| Round | 1,671, 1,582, 1,505 | 1,601, 1,774, 1,598 |

No run had an election or a failed call. **The target is missed.** Each node's collector stops it for 10 to 20 ms about three times a second, which is
4% of the time, and a write needs two nodes. Syncs have a p99 of 15 to 30 ms, with three nodes and their snapshots on one disk. Next: use the
arrays of large frames again, as they are about two thirds of what a node allocates, and keep totals where the collector need not copy them.

At 1.6 MB, three runs on the quiet machine were stopped at 85 s, before their report. One run at a load average of up to 112 ended, with timers built in:
p50 38 ms, p99 275 ms, rounds of 25 and 35 s, no election and no failed call. The collector took 31% of a node's time. Each log got 4.1 GB a round, five times the
totals' size, probably because a node's 800 MB of totals do not fit in the 500 MB that it has for combining.

## What is left

A group's log is one line, so a small call waits for the large entries before it, on the disk and on the link to each backup.
Small calls and replies share that link. A lane for replication alone would spare them two of those waits, but costs a connection
for each peer and packets on the path of every call, so it was not built.

Nothing slows bulk for the sake of a backup that the majority has left behind. Doing so would end those refills, but would let one
slow disk set the pace of every round.
